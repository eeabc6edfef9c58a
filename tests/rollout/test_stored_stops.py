"""A store of schema 4 kept a stop or a restore in flags. It opens with the run states that those meant."""

from collections.abc import Callable

import msgspec
import pytest

from tasuki.control.persistence import ledger, schema
from tasuki.rollout import Totals, packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_keepers import counting_cluster, expect_counting_to_go_on, losses
from tests.rollout.test_stops import restart_all, start, stop, version_met


def reopen_as_schema_4(world: Scenario, *, is_stopped: bool = False, **flags: object) -> None:
    """Rewrite the store with these flags on its deployments, and have a new leader migrate it."""
    old = {schema.VERSION_KEY: b"4"}
    for key, value in world.store.values.items():
        table = key.partition("/")[0]
        if table in ("deployments", "nodes"):
            record = msgspec.msgpack.decode(value)
            record.pop("run_state", None)
            value = msgspec.msgpack.encode(
                record | (flags if table == "deployments" else {"stopped": is_stopped})
            )
        if table == "saved_cells":
            value = msgspec.msgpack.encode(msgspec.msgpack.decode(value)["pages"])
        if table not in ("stops", schema.VERSION_KEY):
            old[key] = value
    state = ledger.load_state(schema.migrated(old))
    world.store.commit(world.store.epoch, ledger.changes(ledger.load_state(world.store.values), state))
    world.leader = world.leader_type(world)


@pytest.mark.parametrize("come_back", [start, restart_all])
def test_a_stopped_store_stays_stopped_and_then_starts_with_its_registers(
    come_back: Callable[[Scenario], None],
):
    world = counting_cluster()
    stop(world)
    world.send_packets, send_packets = lambda: None, world.send_packets
    world.wait(1)  # A packet may have been sent in the tick in which the stop ended.
    before = packet_counts(world.leader.state)["a"]
    reopen_as_schema_4(world, is_stopped=True, is_starting=True, load_at_stop={})
    world.wait(3)
    assert world.deployment("a").run_state.value == "stopped"
    assert packet_counts(world.leader.state)["a"] == before
    world.send_packets = send_packets
    come_back(world)
    expect_counting_to_go_on(world)
    assert not losses(world)


def test_the_room_that_a_stop_kept_is_still_kept():
    world = counting_cluster()
    stop(world)
    load = {min(world.fabric.capacity_mbps): 2.5}
    reopen_as_schema_4(world, is_stopped=True, is_starting=True, load_at_stop=load)
    assert world.leader.state.current("a").routing.load == load


@pytest.mark.parametrize("has_routes", [False, True])
@pytest.mark.parametrize("is_uncounted", [False, True])
def test_a_deployment_that_was_starting_comes_back(has_routes, is_uncounted):
    world = Scenario()
    world.deploy("a", "x")
    if not has_routes:
        stop(world)
    reopen_as_schema_4(world, is_starting=True, has_unclosed_routes=is_uncounted)
    assert world.deployment("a").run_state.value == ("opening" if has_routes else "starting")
    world.settle()
    assert version_met(world, "a") == 1
    assert world.leader.state.totals.get("a", Totals()).count_gaps == is_uncounted
