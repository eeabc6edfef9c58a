"""No planned operation leaves a deployment fewer copies than its `min_copies`, or its flows no backup."""

import pytest

from tasuki.errors import InputError
from tasuki.fabric.documents import dump_service, read_service
from tasuki.place import Placement
from tasuki.rollout import hosts_of
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_bystanders import role, with_a_bystander
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain

PORTS = [{"port": 1, "endpoint": "rack", "vni": 1}]


class Watched(Scenario):
    """`fewest` is the fewest copies in service that a segment of `a` has had since it went live."""

    fewest = 9

    def check_stored(self, state) -> None:
        super().check_stored(state)
        if (current := state.current("a")) and current.release:
            out = state.nodes.out_of_service.keys()
            self.fewest = min(self.fewest, *(len(set(hosts) - out) for hosts in current.hosts))


@pytest.mark.parametrize("min_copies", [1, 2])
def test_a_drain_takes_no_copy_that_has_room_to_move(min_copies):
    cluster = Watched(small_clos(pods=3, racks=4))
    cluster.deploy("a", "x", min_copies=min_copies)
    assert drain(cluster, hosts_of(cluster.situation, cluster.deployment("a"))[:1]).state == "ready"
    assert cluster.fewest == 2
    cluster.expect_nothing_lost()


def test_edits_of_its_own_and_of_others_leave_it_two_copies():
    cluster = Watched()
    cluster.deploy("a", "x", blocks=3, min_copies=2)
    for name, segments in ("b", "xy"), ("c", "xy"), ("a", "y"), ("b", "zw"), ("a", "zw"):
        cluster.deploy(name, segments, blocks=3, min_copies=1 + (name == "a"))
    assert cluster.fewest == 2


def test_a_drain_is_blocked_if_the_copy_cannot_move():
    cluster = Scenario(fabric("wp9 pe9 wq9 qe9", "pq", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", min_copies=2)
    [reason] = drain(cluster, ["p"]).blocked["p"]
    assert reason.code == "copies" and "min_copies" in reason.message


@pytest.mark.parametrize(("min_copies", "fits"), [(1, True), (2, False)])
def test_an_edit_takes_the_place_of_its_own_copies_only_if_it_can_spare_one(min_copies, fits):
    cluster = Scenario(fabric("wp9 pe9 wq9 qe9", "pq", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, min_copies=min_copies)
    found = cluster.propose("a", cluster.build("a", "y", blocks=9, min_copies=min_copies))
    assert isinstance(found, Placement) == fits


@pytest.mark.parametrize(("min_copies", "state"), [(1, "ready"), (2, "blocked")])
def test_a_drain_takes_the_last_backup_of_a_flow_only_if_that_is_allowed(min_copies, state):
    cluster = with_a_bystander(min_copies=min_copies)
    assert drain(cluster, [role(cluster, "idle")]).state == state


def test_it_is_at_most_copies_and_is_written_only_if_it_is_set():
    with pytest.raises(InputError, match="min_copies: 3 is more than copies"):
        read_service({"ports": PORTS, "min_copies": 3})
    assert "min_copies" not in dump_service(read_service({"ports": PORTS, "min_copies": 1}))
    assert dump_service(read_service({"ports": PORTS, "min_copies": 2}))["min_copies"] == 2
