"""A machine that falls silent holds back only its own ports, and nothing once the operator says it is off."""

import pytest

from tasuki.forwarding import PacketBatch
from tasuki.rollout import AdminState, SituationJob, intent, packet_counts
from tasuki.rollout.counts.accounts import inside
from tasuki.rollout.hardware import outages
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing.relocations import relocations
from tasuki.rollout.view import backups, giving_up
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_partitions import cut_off, heal, idle, is_live
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.world import World
from tests.support.known_issues import expect_once_mended, known_issue

SWITCHES = ("z-spine", "z-leaf1", "z-leaf2")


def edited_beside_a_silent_machine() -> Scenario:
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", "x", racks=(0, 1, 3))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(3)
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2, within_s=5)
    return cluster


def say_that_it_is_off(cluster: Scenario) -> None:
    cluster.change(intent.request_maintenance, "m", SWITCHES, "operator", allow_drops=True)


def skip(cluster: Scenario, seconds: int) -> None:
    for _ in range(seconds):
        cluster.now_s += 1 - cluster.tick_s
        cluster.tick(lambda: None)


def test_an_edit_is_live_at_the_reachable_ports_first_and_at_every_port_after_the_healing():
    cluster = edited_beside_a_silent_machine()
    assert (cluster.deployment("a").live_version, cluster.deployment("a").unreachable_ports) == (1, (3,))
    heal(cluster)
    cluster.until(lambda: is_live(cluster, "a"))
    assert cluster.deployment("a").unreachable_ports == ()


@pytest.mark.parametrize("leaders", [1, 2])
def test_a_machine_that_is_said_to_be_off_is_given_up_only_after_a_minute_of_silence(leaders):
    cluster = edited_beside_a_silent_machine()
    say_that_it_is_off(cluster)
    skip(cluster, 30)
    if leaders > 1:
        cluster.leader = None
    skip(cluster, 22)
    assert not is_live(cluster, "a")
    skip(cluster, 10)
    assert is_live(cluster, "a")
    assert cluster.deployment("a").unreachable_ports == ()


def test_a_switch_that_falls_silent_after_the_request_is_not_given_up():
    cluster = Scenario(machines("wxyz"))
    say_that_it_is_off(cluster)
    cut_off(cluster, nodes_of(cluster, "z"))
    skip(cluster, 70)
    assert not cluster.leader.state.given_up()


def test_a_machine_is_no_longer_held_to_be_off_once_one_of_its_switches_answers():
    cluster = edited_beside_a_silent_machine()
    say_that_it_is_off(cluster)
    heal(cluster)
    cluster.wait(2)
    cut_off(cluster, nodes_of(cluster, "z"))
    skip(cluster, 70)
    assert not cluster.leader.state.given_up()


def edited_on_a_silent_machine() -> Scenario:
    cluster = Scenario(machines("wxyz"))
    build = cluster.build("a", "x", racks=(3, 3), copies=1)
    cluster.promises.propose(build)
    elsewhere = frozenset(f"{domain}-spine" for domain in "wxy")
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=elsewhere))
    cluster.settle()
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(10)
    assert cluster.submit("a", "y", racks=(3, 3), copies=1) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2, within_s=5)
    return cluster


def test_a_tenant_that_is_wholly_on_a_silent_machine_can_edit_and_loses_no_packet_there():
    cluster = edited_on_a_silent_machine()
    cluster.wait(1)
    assert cluster.deployment("a").unreachable_ports == (1, 2)
    assert all(packet.delivered for packet in cluster.promises.packets[:-5])


def test_a_first_version_serves_the_ports_in_reach():
    cluster = Scenario(machines("wxyz"))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(10)
    assert cluster.submit("a", "x", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 1, within_s=5)
    assert (cluster.deployment("a").live_version, cluster.deployment("a").unreachable_ports) == (None, (3,))


def with_a_machine_said_off(racks: tuple[int, ...], domains: str = "z", no_hosts: str = "") -> Scenario:
    fabric = machines("vwxyz")
    cluster = Scenario(fabric.on_machines({n: "z" if n[0] in domains else n[0] for n in fabric.neighbours}))
    build, avoid = cluster.build("a", "x", racks=racks), frozenset(f"{each}-spine" for each in no_hosts)
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=avoid))
    cluster.settle()
    cut_off(cluster, set(giving_up.nodes_on(cluster.situation, "z")))
    cluster.wait(10)
    cluster.change(outages.say_off, "z", "operator")
    return cluster


def lost_after_a_return(no_hosts: str, noticed_after_s: float, *, seed: int | None = None) -> int:
    """A `seed` changes the order of the nodes' turns from the return on."""
    cluster = with_a_machine_said_off(racks=(0, 4), no_hosts=no_hosts)
    skip(cluster, 55)
    cluster.wait(4)
    if seed is not None:
        cluster.rng.seed(seed)
    cluster.wiring.cut.clear()
    cluster.wait(noticed_after_s)
    first = len(cluster.promises.packets)
    cluster.wait(2)
    heal(cluster)
    cluster.wait(3)
    idle(cluster, 3)
    assert not outages.is_said_off(cluster.leader.state, "z")
    return sum(not each.delivered for each in cluster.promises.packets[first:])


@pytest.mark.parametrize(("no_hosts", "noticed_after_s"), [("z", 0), ("wxy", 0.1)])
def test_packets_for_a_machine_that_was_given_up_are_kept_from_when_its_links_are_back(
    no_hosts, noticed_after_s
):
    assert not lost_after_a_return(no_hosts, noticed_after_s)


@known_issue("The host runs packets under its old routes, until a neighbour says that those are gone.")
def test_a_host_on_a_machine_that_was_given_up_loses_no_packet_from_when_its_links_are_back():
    expect_once_mended(not any(lost_after_a_return("wxy", 0, seed=seed) for seed in range(24)))


def with_a_pod_given_up() -> Scenario:
    fabric = small_clos(pods=3, racks=1)
    cluster = Scenario(fabric.on_machines({n: "z" if "pod0" in n else "a" for n in fabric.neighbours}))
    cluster.deploy("a", "x", racks=(2, 0))
    cut_off(cluster, set(giving_up.nodes_on(cluster.situation, "z")))
    cluster.wait(10)
    cluster.change(outages.say_off, "z", "operator")
    cluster.promises.given_up_racks = {"pod0-rack0"}
    skip(cluster, 55)
    cluster.wait(4)
    return cluster


def expect_all_to_arrive(cluster: Scenario, first: int) -> None:
    """Sweeps reach only the packets that entered outside the silent pod."""
    heal(cluster)
    cluster.wait(3)
    idle(cluster, 3)
    sent = [each for each in cluster.promises.packets[first:] if each.endpoint == "pod2-rack0"]
    assert sent
    assert not [each for each in sent if not each.delivered]


def test_no_packet_is_swept_while_a_machines_switches_come_back_one_by_one():
    cluster = with_a_pod_given_up()
    cluster.wiring.cut.clear()
    cluster.wait(2)
    swept = packet_counts(cluster.leader.state)["a"]["no_path"]
    first = len(cluster.promises.packets)
    for switch in ("pod0-agg0", "pod0-agg1"):
        cluster.out_of_reach.remove(switch)
        cluster.wait(0.8)
    expect_all_to_arrive(cluster, first)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] == swept


def test_a_sweep_that_reaches_its_node_late_costs_no_packet_that_was_sent_after_the_healing():
    cluster = with_a_pod_given_up()

    def orders() -> list[int]:
        return [order for node in cluster.leader.state.nodes.values() for order in node.sweeps.values()]

    before, leader = orders(), cluster.leader
    drive_nodes, leader.drive_nodes = leader.drive_nodes, lambda: None
    cluster.until(lambda: orders() != before)
    cluster.wait(1)
    listen, leader.listen = leader.listen, lambda: None
    cluster.wiring.cut.clear()
    first = len(cluster.promises.packets)
    for _ in range(20):
        cluster.send_packets()
    cluster.wait(0.2)
    leader.drive_nodes = drive_nodes
    cluster.wait(0.6)
    leader.listen = listen
    expect_all_to_arrive(cluster, first)


@pytest.mark.parametrize("no_hosts", ["z", "wxy"])
def test_a_machine_that_was_given_up_delivers_nothing_old_on_its_return(no_hosts):
    """With a host on the machine, the packets that stay on it arrive at once, and are never buffered."""
    cluster = with_a_machine_said_off(racks=(0, 4), no_hosts=no_hosts)
    cluster.wait(2)
    skip(cluster, 2)
    long_ago = [each for each in cluster.promises.packets if each.endpoint == "z-rack" and not each.delivered]
    skip(cluster, 53)
    idle(cluster, 10)
    heal(cluster)
    cluster.settle()
    assert long_ago
    assert not any(each.delivered for each in long_ago)
    assert inside(packet_counts(cluster.leader.state)["a"]) == 0


def test_a_rack_that_returns_after_long_counts_its_oldest_packets_and_sends_the_rest():
    cluster = with_a_machine_said_off(racks=(4, 0), no_hosts="z")
    cluster.wait(25)
    healed_s = cluster.now_s
    heal(cluster)
    cluster.wait(3)
    cluster.settle()
    sent = [each for each in cluster.promises.packets if each.endpoint == "z-rack"]
    assert not any(each.delivered for each in sent if each.sent_s < healed_s - 20)
    assert all(each.delivered for each in sent if each.sent_s > healed_s - 5)
    assert inside(packet_counts(cluster.leader.state)["a"]) == 0


def test_a_first_version_serves_the_ports_in_reach_before_the_silent_machine_is_given_up():
    cluster = with_a_machine_said_off(racks=(0, 1))
    cluster.wait(2)
    assert cluster.submit("b", "x", racks=(0, 1, 4)) is None
    cluster.until(lambda: cluster.deployment("b").reachable_version == 1, within_s=5)


def test_packets_that_a_fenced_switch_had_buffered_count_once():
    cluster = with_a_machine_said_off(racks=(4, 0), domains="yz")
    skip(cluster, 55)
    heal(cluster)
    cluster.change(intent.end_maintenance, outages.maintenance_of("z"), "operator")
    cluster.settle()
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["switch_failure"]
    assert inside(counts) == 0


def is_the_rehearsal_of_a_drain(job: object) -> bool:
    return isinstance(job, SituationJob) and job.work.func is rehearsal.rehearse_drain


def test_a_drain_whose_rehearsal_keeps_requests_waiting_ends_although_they_keep_coming():
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.change(intent.pause, "a", "operator", paused=True)
    cluster.submit("a", "y", racks=(0, 1))
    slow = SlowJobs(cluster, is_the_rehearsal_of_a_drain)
    cluster.change(intent.request_maintenance, "m", ("z-leaf1",), "operator", allow_drops=False)
    for _ in range(6):
        cluster.until(lambda: slow.held or cluster.situation.admin_state("z-leaf1") is AdminState.DRAINED)
        rehearsals, slow.held = slow.held, []
        World.change(cluster, lambda situation: situation.state)
        cluster.wait(7)
        for each in rehearsals:
            slow._carry_out(each)
    assert cluster.situation.admin_state("z-leaf1") is AdminState.DRAINED


def test_the_switches_of_a_machine_that_is_off_are_drained_with_one_rehearsal():
    """The planner waits for each, and every tenant's edit with it."""
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", "x", racks=(0, 3))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(12)
    jobs = []
    SlowJobs(cluster, jobs.append)
    say_that_it_is_off(cluster)
    cluster.until(lambda: cluster.situation.switches_in(AdminState.DRAINED) == sorted(SWITCHES))
    assert sum(map(is_the_rehearsal_of_a_drain, jobs)) == 1


def packets_on_links(cluster: Scenario) -> int:
    queues = (
        session.queues[name]
        for name, process in cluster.wiring.processes.items()
        for session in process.sessions.values()
    )
    return sum(item.packets for queue in queues for item in queue if isinstance(item, PacketBatch))


def test_packets_with_no_path_are_shown_in_time_although_each_edit_buffers_them_on_another_switch():
    """Reports come at once here, so a second of the five is left for them.

    No status shows packets in flight. These are in flight only for the tick in which they change buffers.
    """
    cluster, were_in_flight = with_a_pod_given_up(), False
    port = cluster.build("a", "x", racks=(2, 0)).chain.service.ports[0]
    datagrams = cluster.wiring.processes[port.endpoint].datagrams
    for segment in "yzvwqr":
        assert cluster.submit("a", 2 * segment, racks=(2, 0)) is None
        for _ in range(30):
            cluster.tick(lambda: datagrams.append(cluster.promises.datagram("a", port, 2)))
            counts, packets = packet_counts(cluster.leader.state)["a"], cluster.promises.packets
            pathless = [each for each in packets if (each.endpoint, each.to_port) == ("pod2-rack0", 2)]
            ages_s = [cluster.now_s - each.sent_s for each in pathless]
            hidden = sum(age_s > 4 for age_s in ages_s) - counts["no_path"] - counts["waiting"]
            are_relocated = any(relocations(cluster.leader.state.current("a").routing))
            assert hidden <= (packets_on_links(cluster) if are_relocated and not were_in_flight else 0)
            were_in_flight = hidden > 0
            assert counts["no_path"] + counts["switch_failure"] >= sum(age_s > 20 for age_s in ages_s)


@known_issue("Packets that move between two buffers are in neither node's report.")
def test_packets_with_no_path_are_shown_even_while_they_change_buffers(monkeypatch):
    """It shows if the edits reprogram the switches that the packets wait on, as they do on a full fabric."""
    monkeypatch.setattr(backups, "last_backups", lambda _: (frozenset(), frozenset()))
    cluster, shown = with_a_pod_given_up(), 0
    for segment in "yzvwqr":
        assert cluster.submit("a", 2 * segment, racks=(2, 0)) is None
        for _ in range(30):
            cluster.tick(lambda: [cluster.send_packets() for _ in range(4)])
            counts, packets = packet_counts(cluster.leader.state)["a"], cluster.promises.packets
            pathless = [each for each in packets if (each.endpoint, each.to_port) == ("pod2-rack0", 2)]
            due = sum(cluster.now_s - each.sent_s > 4 for each in pathless)
            before, shown = shown, counts["no_path"] + counts["waiting"]
            expect_once_mended(shown >= max(due, before))


def test_a_machine_that_was_wrongly_given_up_serves_an_old_version_only_between_its_own_ports():
    cluster = edited_on_a_silent_machine()
    say_that_it_is_off(cluster)
    cluster.promises.given_up_racks = {"z-rack"}
    skip(cluster, 55)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    first = len(cluster.promises.packets)
    cluster.wait(2)
    delivered = [packet for packet in cluster.promises.packets[first:] if packet.delivered]
    old = [packet for packet in delivered if any(segment != "a:y0" for segment, _ in packet.trail)]
    ports = cluster.promises.stored["a"][1].chain.service.ports
    racks = {port.port: port.endpoint for port in ports}
    assert {(packet.endpoint, racks[packet.to_port]) for packet in old} == {("z-rack", "z-rack")}
