"""Where writes or packets are still lost, or packets get an old version.

Each is in docs/reference/known-issues.md.
"""

from dataclasses import replace

import pytest

from tasuki.rollout import AdminState, Build, intent
from tasuki.rollout.counts.accounts import packet_counts
from tasuki.rollout.hardware import outages
from tasuki.rollout.operations.health import health_of
from tasuki.shards import Forks
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive, send_across
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import holders, losses
from tests.rollout.test_lone_holders import counting_on, three_hosts
from tests.rollout.test_partitions import cut_off, idle, is_live
from tests.rollout.test_silent_machines import skip
from tests.rollout.test_two_copies import arbiter, last_shown
from tests.simulator.histories import includes
from tests.simulator.tenants import MODEL
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("Every member that had the latest writes has died.")
def test_no_shown_write_is_undone_if_the_owner_and_the_arbiter_die_beside_a_silent_standby():
    cluster = counting_on(three_hosts())
    (owner, standby), third = holders(cluster), arbiter(cluster)
    with cluster.stalled():
        cluster.fail_node(standby, "pause", 6)
        cluster.wait(4)
        shown = last_shown(cluster)
        for node in (owner, third):
            cluster.fail_node(node, "kill", 10)
    cluster.wait(20)
    assert all_arrive(cluster)
    is_kept = includes(last_shown(cluster), shown)
    assert is_kept or losses(cluster)
    expect_once_mended(is_kept)


@known_issue("A machine that is cut off cannot hear of an edit.")
def test_a_machine_that_was_wrongly_said_to_be_off_runs_no_version_older_than_the_live_one():
    made = machines("wxyz")
    cluster = Scenario(made.on_machines({node: node[0] for node in made.neighbours}))
    build = cluster.build("a", "x", racks=(3, 3), copies=1)
    cluster.promises.propose(build)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(f"{m}-spine" for m in "wxy")))
    cluster.settle()
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.promises.given_up_racks = {"z-rack"}
    cluster.wait(10)
    cluster.change(outages.say_off, "z", "operator")
    assert cluster.submit("a", "y", racks=(3, 3), copies=1) is None
    skip(cluster, 62)
    assert is_live(cluster, "a")
    first = len(cluster.promises.packets)
    cluster.wait(1)
    delivered = [packet for packet in cluster.promises.packets[first:] if packet.delivered]
    expect_once_mended(all(packet.trail[0][0] != build.programs[0] for packet in delivered))


class Sharded(Scenario):
    """The second and third segments are the steered shards of one table."""

    def build(self, name: str, segments: str, **options) -> Build:
        build = super().build(name, segments, **options)
        return replace(build, chain=replace(build.chain, forks=Forks(((1, 2),))))


@pytest.mark.parametrize("segments", ["uxyz", "Uxyz"])
@pytest.mark.parametrize(("lost", "other"), [(1, 2), (2, 1)])
def test_the_flows_of_one_steered_shard_go_on_when_another_shard_is_lost(segments, lost, other):
    links = " ".join(f"w{host}99 {host}e99" for host in "pqrs")
    cluster = Sharded(fabric(links, "pqrs", from_rack="w", to_rack="e"))
    cluster.deploy("a", segments, blocks=9, copies=1)
    build, [lost_host] = cluster.build("a", segments), cluster.leader.state.current("a").hosts[lost]

    def send_flows(sources) -> dict:
        port = build.chain.service.ports[0]
        for source in sources:
            datagram = cluster.promises.datagram("a", port, 2, source)
            cluster.wiring.processes[port.endpoint].datagrams.append(datagram)
        idle(cluster, 3)
        return dict(zip(sources, cluster.promises.packets[-len(sources) :], strict=True))

    before = send_flows(range(16))
    assert all(packet.delivered for packet in before.values())
    others = [source for source, packet in before.items() if packet.trail[1][0] == build.programs[other]]
    assert 0 < len(others) < len(before)
    cluster.fail_node(lost_host, "kill", 20)
    idle(cluster, 5)
    assert [source for source, packet in send_flows(range(16)).items() if packet.delivered] == others
    assert health_of(cluster.situation, cluster.deployment("a")).grade == "degraded"
    shown = cluster.leader.state.current("a").routing.partial_routes
    assert shown and {route.way for route in shown} == {other - 1}
    assert packet_counts(cluster.leader.state)["a"]["no_path"] >= 16 - len(others)
    idle(cluster, 20)
    assert all(packet.delivered for packet in send_flows(range(16)).values())


@pytest.mark.parametrize("has_blocked_drain", [False, True])
def test_packets_are_buffered_while_their_only_host_loads_after_a_crash(has_blocked_drain):
    made = fabric("wm9 mh9 hn9 ne9", "h", from_rack="w", to_rack="e")
    slow = replace(made.switches["h"], model=replace(MODEL, reprogram_ms=4000))
    cluster = Scenario(replace(made, switches=made.switches | {"h": slow}))
    cluster.deploy("a", "x", copies=1)
    if has_blocked_drain:
        cluster.change(intent.request_maintenance, "m", ("h",), "operator", allow_drops=False)
    cluster.wait(3)
    assert cluster.situation.admin_state("h") is not AdminState.DRAINED
    assert all_arrive(cluster)
    cluster.fail_node("h", "kill", 0.3)
    cluster.wait(2)
    sent = send_across(cluster, 20)
    idle(cluster, 10)
    assert all_arrive(cluster)
    assert all(packet.delivered for packet in sent)
