"""After a planned stop or a restore, each deployment comes back with what it served."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from tasuki.control.persistence import ledger
from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.forwarding.node import SHED_EXCESS
from tasuki.rollout import (
    Receipt,
    State,
    Totals,
    intent,
    maintenance_progress,
    packet_counts,
    reconciler,
    waiting_for,
)
from tasuki.rollout.model.totals import add_to_totals
from tasuki.rollout.operations import restoring, stopping
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.simulator.promises import Packet
from tests.simulator.tenants import MODEL
from tests.support.known_issues import expect_once_mended, known_issue


def stop(world: Scenario) -> None:
    world.answer(world.leader.ask(reconciler.Stop("operator")))


def start(world: Scenario) -> None:
    world.change(stopping.resume, "operator")


def restart_all(world: Scenario) -> None:
    for name in list(world.wiring.processes):
        world.wiring.kill(name)
        world.wiring.start(name)


def restore(world: Scenario, saved: State | None = None) -> None:
    """Replace the store with a backup, by default of this moment. The next leader finds that."""
    latest = world.leader.state
    state = restoring.restored(
        saved or latest, world.fabric, after_serial=latest.serial, now_s=world.now_s, latest=latest
    )
    world.store.commit(world.store.epoch, ledger.changes(latest, state))
    world.leader = world.leader_type(world)


def stop_and_start(world: Scenario) -> None:
    stop(world)
    start(world)


def stop_and_restart(world: Scenario) -> None:
    stop(world)
    restart_all(world)


def version_met(world: Scenario, name: str) -> int | None:
    """Send a packet from port 1 to port 2, and return the version that delivered it."""
    port = world.promises.stored[name][1].chain.service.ports[0]
    world.wiring.processes[port.endpoint].datagrams.append(world.promises.datagram(name, port, 2))
    packet = world.promises.packets[-1]
    world.wait(1)
    for version, build in world.promises.stored[name].items():
        if packet.delivered and [segment for segment, _ in packet.trail] == list(build.programs):
            return version
    return None


@pytest.mark.parametrize("interruption", [stop_and_start, stop_and_restart, restore])
def test_the_flows_that_have_a_path_return_although_a_rack_is_drained(interruption):
    world = Scenario()
    world.deploy("a", "xy", racks=(0, -1, 1))
    leaves = world.fabric.endpoints[sorted(world.fabric.endpoints)[1]].switches
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=True)
    request = world.leader.state.maintenance["m"]
    world.until(lambda: maintenance_progress(world.situation, request).state == "ready")
    interruption(world)
    world.wait(10)
    assert version_met(world, "a") == 1
    assert world.leader.state.current("a").routing.stranded
    assert waiting_for(world.situation, world.deployment("a")) is None


@pytest.mark.parametrize("interruption", [stop_and_start, stop_and_restart, restore])
def test_the_flows_that_have_a_path_return_although_a_rack_is_dead(interruption):
    world = Scenario()
    world.deploy("a", "xy", racks=(0, -1, 1))
    world.wiring.kill(sorted(world.fabric.endpoints)[1])
    world.wait(3)
    interruption(world)
    world.wait(10)
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("interruption", [stop, restore])
@pytest.mark.parametrize("is_paused_before", [False, True])
def test_a_pause_holds_the_version_that_served(interruption, is_paused_before):
    world = Scenario()
    world.deploy("a", "xy")
    if is_paused_before:
        world.change(intent.pause, "a", "tenant", paused=True)
    interruption(world)
    world.change(intent.pause, "a", "tenant", paused=True)
    assert world.submit("a", "xz") is None
    start(world)
    world.wait(10)
    assert version_met(world, "a") == 1
    world.change(intent.pause, "a", "tenant", paused=False)
    world.settle()
    assert version_met(world, "a") == 2


@pytest.mark.parametrize(("is_paused", "error"), [(True, InputError), (False, UnavailableError)])
def test_the_vnis_that_served_stay_taken_during_a_stop(is_paused, error):
    world = Scenario()
    world.deploy("a", "xy")
    served = world.build("a", "xy").chain.service
    stop(world)
    world.change(intent.pause, "a", "tenant", paused=is_paused)
    elsewhere = world.build("b", "xy")
    world.acknowledge("a", elsewhere, world.propose("a", elsewhere))
    with pytest.raises(error, match="VNI"):
        intent.check_vnis(world.leader.state, "c", served)


def test_a_deployment_is_not_shown_as_served_before_its_racks_have_routes_again():
    world = Scenario()
    world.deploy("a", "xy")
    stop_and_restart(world)
    world.until(lambda: waiting_for(world.situation, world.deployment("a")) is None)
    assert version_met(world, "a") == 1


def test_a_drain_that_is_asked_for_during_a_stop_cuts_no_rack_off():
    world = Scenario()
    world.deploy("a", "xy")
    stop(world)
    leaves = world.fabric.endpoints[min(world.fabric.endpoints)].switches
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=False)
    start(world)
    world.wait(15)
    assert version_met(world, "a") == 1


def test_withdrawing_allow_drops_during_a_stop_cuts_no_rack_off():
    world = Scenario()
    world.deploy("a", "xy")
    leaves = world.fabric.endpoints[min(world.fabric.endpoints)].switches
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=True)
    world.until(lambda: world.leader.state.current("a").routing.stranded)
    stop(world)
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=False)
    start(world)
    world.wait(15)
    assert not world.leader.state.current("a").routing.stranded


def test_a_restore_does_not_forget_that_allow_drops_was_withdrawn():
    world = Scenario()
    world.deploy("a", "xy")
    leaves = world.fabric.endpoints[min(world.fabric.endpoints)].switches
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=True)
    world.until(lambda: progress_of(world, "m") == "ready")
    restore(world, intent.request_maintenance(world.situation, "m", leaves, "operator", allow_drops=False))
    world.wait(15)
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("is_to_be_drained", [False, True])
def test_a_start_waits_for_a_late_switch_before_it_overloads_the_way_round(is_to_be_drained):
    world = with_a_thin_detour()
    stop(world)
    if is_to_be_drained:
        world.change(intent.request_maintenance, "m", ["m"], "operator", allow_drops=False)
    world.out_of_reach.add("m")
    world.wait(2)
    start(world)
    world.wait(2)
    world.out_of_reach.clear()
    world.settle()  # The links of each stored state have been checked.
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("is_its_own", [False, True])
def test_a_switch_that_takes_long_to_load_does_not_keep_flows_with_a_path_from_starting(is_its_own):
    world = Scenario()
    world.deploy("a", "x", racks=(0, -1, 1))
    leaves = world.fabric.endpoints[sorted(world.fabric.endpoints)[1]].switches
    world.change(intent.request_maintenance, "m", leaves, "operator", allow_drops=True)
    request = world.leader.state.maintenance["m"]
    world.until(lambda: maintenance_progress(world.situation, request).state == "ready")
    stop(world)
    release = world.leader.state.target(world.deployment("a"))
    others = world.fabric.switches.keys() - release.switches - set(leaves)
    slow = min(others & release.carrying if is_its_own else others - release.carrying)
    build = world.build("b", "x", copies=1)
    world.acknowledge("b", build, world.propose("b", build, frozenset(world.fabric.switches) - {slow}))
    restart_all(world)
    world.until(lambda: world.wiring.processes[slow].loading)
    world.wiring.processes[slow].loading += 60  # It stands for wave after wave of others' edits.
    world.wait(8 if is_its_own else 2)
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("come_back", [start, restart_all])
def test_a_stop_counts_the_packets_that_wait_at_a_rack_which_has_just_restarted(come_back, has_new_leader):
    world = Scenario()
    world.deploy("a", "x")
    world.send_packets = lambda: None
    world.wait(2)
    before = packet_counts(world.leader.state)["a"]
    port = world.promises.stored["a"][1].chain.service.ports[0]
    world.wiring.kill(port.endpoint)
    world.wiring.start(port.endpoint)
    world.wiring.processes[port.endpoint].datagrams.append(world.promises.datagram("a", port, 2))
    stop(world)
    come_back(world)
    if has_new_leader:
        world.leader = world.leader_type(world)
    world.settle()
    fate = "delivered" if world.promises.packets[-1].delivered else "no_path"
    assert packet_counts(world.leader.state)["a"] - before == {"entered": 1, fate: 1}


def with_room_on_two_spines() -> tuple[Scenario, list[str]]:
    """Return a world in which `a` runs on two spines, and no other switch holds tables."""
    whole = small_clos()
    spines = sorted(name for name in whole.switches if "spine" in name)[:2]
    switches = {
        name: switch
        if name in spines
        else replace(switch, model=replace(switch.model, name="bare", stages=0))
        for name, switch in whole.switches.items()
    }
    world = Scenario(replace(whole, switches=switches))
    world.deploy("a", "x")
    return world, spines


def progress_of(world: Scenario, name: str) -> str:
    return maintenance_progress(world.situation, world.leader.state.maintenance[name]).state


@pytest.mark.parametrize("drained", [0, 1])
def test_a_restore_leaves_a_granted_drain_granted_and_a_blocked_one_blocked(drained):
    world, spines = with_room_on_two_spines()
    world.change(intent.request_maintenance, "first", [spines[drained]], "operator", allow_drops=False)
    world.until(lambda: progress_of(world, "first") == "ready")
    world.change(intent.request_maintenance, "second", [spines[1 - drained]], "operator", allow_drops=False)
    world.until(lambda: progress_of(world, "second") == "blocked")
    restore(world)
    world.wait(10)
    assert (progress_of(world, "first"), progress_of(world, "second")) == ("ready", "blocked")
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("interruption", [restore, stop_and_restart])
def test_a_drain_does_not_take_the_last_copy_before_that_copy_is_loaded_again(interruption):
    world, spines = with_room_on_two_spines()
    interruption(world)
    world.change(intent.request_maintenance, "m", spines, "operator", allow_drops=False)
    world.wait(10)
    assert (progress_of(world, "m"), version_met(world, "a")) == ("blocked", 1)


def test_a_restore_loads_a_racks_only_switch_again():
    world = Scenario(small_clos(planes=1))
    world.deploy("a", "vwxyz", copies=1, blocks=8)
    restore(world)
    world.settle()
    assert version_met(world, "a") == 1


def send_one_packet_after(interruption: Callable[[Scenario], object], after_s: float) -> tuple[Packet, dict]:
    """Returns the packet, and what it has added to its deployment's counts."""
    world = Scenario(small_clos(model=replace(MODEL, reprogram_ms=20_000)))
    world.deploy("a", "x")
    world.send_packets = lambda: None
    port = world.promises.stored["a"][1].chain.service.ports[0]
    # This takes a lease, so that the next packet does not wait at its rack.
    world.wiring.processes[port.endpoint].datagrams.append(world.promises.datagram("a", port, 2))
    world.wait(2)
    before = packet_counts(world.leader.state)["a"]
    interruption(world)
    world.wait(after_s)
    world.wiring.processes[port.endpoint].datagrams.append(world.promises.datagram("a", port, 2))
    world.wait(25)
    start(world)
    world.settle()
    world.wait(10)
    return world.promises.packets[-1], packet_counts(world.leader.state)["a"] - before


@pytest.mark.parametrize("interruption", [stop, stop_and_restart, restore])
@pytest.mark.parametrize("after_s", [0, 1])
def test_what_is_sent_while_a_deployment_waits_long_for_routes_is_counted_as_its_own(interruption, after_s):
    packet, counts = send_one_packet_after(interruption, after_s)
    assert counts == {"entered": 1, "delivered" if packet.delivered else "no_path": 1}


def test_a_packet_that_is_inside_at_a_restore_with_no_leader_is_not_blamed_on_a_switch():
    for timing in range(8):  # In some, the packet outruns the restore.

        def restore_at_this_timing(world: Scenario, timing: int = timing) -> None:
            world.rng.seed(timing)
            restore(world)

        packet, counts = send_one_packet_after(restore_at_this_timing, 0)
        assert counts == {"entered": 1, "delivered" if packet.delivered else "no_path": 1}


def test_what_a_switch_loses_just_before_a_restore_is_blamed_on_it():
    world = Scenario()
    world.deploy("a", "x")
    lost, _ = lost_in_a_restore(world, lambda: restore(world))
    counts = packet_counts(world.leader.state)["a"]
    assert counts["switch_failure"] == lost - counts["no_path"] > 0


def test_a_packet_that_is_inside_at_a_restore_is_not_blamed_on_a_switch():
    def as_the_command_does(world: Scenario) -> None:
        saved = world.leader.state
        stop(world)
        restore(world, saved)

    packet, counts = send_one_packet_after(as_the_command_does, 0)
    assert counts == {"entered": 1, "delivered" if packet.delivered else "no_path": 1}


@pytest.mark.parametrize("interruption", [stop, restore])
def test_a_detour_round_a_drain_keeps_its_room_although_it_also_avoids_something_else(interruption):
    links = "wh9 hm9 me9 ht3 ts3 se3 hu3 uv3 ve3"
    world = Scenario(fabric(links, "hv", from_rack="w", other_rack="v", to_rack="e"))
    build = world.build("a", "x", copies=1)
    world.acknowledge("a", build, world.propose("a", build, frozenset("v")))
    world.settle()
    world.wiring.kill("t")
    world.wait(5)
    world.change(intent.request_maintenance, "m", ["m"], "operator", allow_drops=False)
    world.until(lambda: progress_of(world, "m") == "ready")
    interruption(world)
    answer = world.answer(world.send_version("b", world.build("b", "x", racks=(1, -1), copies=1)))
    assert isinstance(answer, Receipt | Refusal) or "only once t can be reached" in str(answer), answer
    start(world)
    world.wait(15)  # The links of each stored state have been checked.
    assert version_met(world, "a") == 1


def test_a_restore_overloads_no_link_although_a_switch_on_the_reserved_detour_is_dead():
    links = "wh9 hm9 me9 ht3 ts3 se3 hu3 uv3 ve3"
    world = Scenario(fabric(links, "hv", from_rack="w", other_rack="v", to_rack="e"))
    build = world.build("a", "x", copies=1)
    world.acknowledge("a", build, world.propose("a", build, frozenset("v")))
    world.settle()
    world.change(intent.request_maintenance, "m", ["m"], "operator", allow_drops=False)
    world.until(lambda: progress_of(world, "m") == "ready")
    world.wiring.kill("t")
    world.wait(5)
    restore(world)
    world.submit("b", "x", racks=(1, -1), copies=1)
    start(world)
    world.wait(15)  # The links of each stored state have been checked.


@pytest.mark.parametrize("interruptions", [[stop], [restore], [stop, restore], [restore, restore]])
def test_a_detour_round_a_dead_switch_keeps_its_room_until_the_start(interruptions):
    world = Scenario(fabric("wh9 hm9 me9 hu3 uv3 ve3", "hv", from_rack="w", other_rack="v", to_rack="e"))
    build = world.build("a", "x", copies=1)
    world.acknowledge("a", build, world.propose("a", build, frozenset("v")))
    world.settle()
    world.wiring.kill("m")
    world.wait(5)
    for interruption in interruptions:
        interruption(world)
    world.submit("b", "x", racks=(1, -1), copies=1)
    start(world)
    world.wait(15)  # The links of each stored state have been checked.
    assert version_met(world, "a") == 1


@pytest.mark.parametrize("after_s", [0, 0.01, 0.03, 0.1, 0.3])
def test_a_stop_just_after_every_node_has_restarted_holds(after_s):
    world = Scenario()
    world.deploy("a", "x")
    stop_and_restart(world)
    world.leader = world.leader_type(world)
    world.wait(after_s)
    stop(world)
    world.wait(5)
    assert world.leader.state.stop


@pytest.mark.parametrize("restarted_port", [None, 0, 1])
def test_the_packets_that_a_restore_loses_are_counted(restarted_port):
    def send():
        for _ in range(100):
            world.wiring.processes[ports[0].endpoint].datagrams.append(
                world.promises.datagram("a", ports[0], 2)
            )
            world.wait(0.002)

    def lost_and_counted():
        world.settle()
        world.wait(25)
        counts = packet_counts(world.leader.state)["a"]
        lost = sum(not packet.delivered for packet in world.promises.packets)
        return lost, counts["no_path"] + counts["switch_failure"]

    world = Scenario()
    world.deploy("a", "x")
    world.send_packets = lambda: None
    world.wait(2)
    saved, ports = world.leader.state, world.promises.stored["a"][1].chain.service.ports
    send()
    world.wait(5)
    if restarted_port is not None:
        world.wiring.kill(ports[restarted_port].endpoint)
        world.wiring.start(ports[restarted_port].endpoint)
    _, counted_before = lost_and_counted()
    restore(world, saved)
    send()
    lost, counted = lost_and_counted()
    assert lost <= counted <= lost + counted_before  # A rack's crash is counted by an upper bound.


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_deleted_deployment_is_restored_with_the_packet_counts_of_its_backup(is_forgotten):
    world = Scenario()
    world.deploy("a", "x")
    world.wait(3)
    world.send_packets = lambda: None
    world.wait(5)
    saved = world.leader.state
    del world.promises.acknowledged["a"]
    world.change(intent.delete, "a", "tenant")
    world.until(lambda: not world.leader.state.deployments)
    if is_forgotten:  # The racks are told to with their next routes.
        world.wait(3)
        world.deploy("b", "y")
        world.wait(3)
        del world.promises.acknowledged["b"]
    restore(world, saved)
    world.wait(10)
    before, after = (packet_counts(state)["a"] for state in (saved, world.leader.state))
    assert after["entered"] == after["delivered"] == before["entered"] > 0


@pytest.mark.parametrize("which", [min, max], ids=["sender", "receiver"])
def test_a_stop_says_that_it_lacks_the_counts_of_a_silent_rack(which):
    world = Scenario()
    world.deploy("a", "x")
    world.out_of_reach.add(rack := which(world.fabric.endpoints))
    world.wait(2)
    assert f"the latest counts on {rack}" in str(world.answer(world.leader.ask(reconciler.Stop("operator"))))


def test_a_backup_whose_racks_reported_at_different_moments_is_restored_with_balanced_counts():
    world = Scenario()
    world.deploy("a", "x")
    saved = world.leader.state.draft()
    add_to_totals(saved, "a", counts={"delivered": 400})
    counts = packet_counts(restoring.restored(saved, world.fabric, after_serial=0, now_s=world.now_s))["a"]
    assert counts["entered"] == counts["delivered"] >= 400


def test_earlier_drops_outside_the_routes_hide_no_packet_that_a_restore_loses():
    world = Scenario()
    world.deploy("a", "x")
    world.send_packets = lambda: None
    world.wait(5)
    latest = world.leader.state.draft()
    counts = {"entered": 50, "delivered": 40, "cpu_unread": 30, "endpoint_overload": 9}
    add_to_totals(latest, "a", counts=counts | {"over_demand": 103, SHED_EXCESS: 100})
    world.change(lambda _: latest)
    restore(world)
    world.settle()
    assert packet_counts(world.leader.state)["a"]["no_path"] == 7


def count_gaps(world: Scenario) -> int:
    return world.leader.state.totals.get("a", Totals()).count_gaps


def lost_in_a_restore(world: Scenario, restore_it: Callable[[], None]) -> tuple[int, int]:
    """Returns how many packets were lost, and how many are counted. The sender's have left it by then."""
    port = world.promises.stored["a"][1].chain.service.ports[0]
    [[host, *_]] = world.leader.state.current("a").hosts
    world.send_packets = lambda: None
    world.wait(2)
    world.wiring.processes[host].paused = True
    for _ in range(100):
        world.wiring.processes[port.endpoint].datagrams.append(world.promises.datagram("a", port, 2))
    world.wait(0.3)
    world.wiring.kill(host)
    world.wiring.start(host)
    restore_it()
    world.wait(10)
    world.out_of_reach.clear()
    world.settle()
    world.wait(25)
    counts = packet_counts(world.leader.state)["a"]
    lost = sum(not packet.delivered for packet in world.promises.packets)
    return lost, counts["no_path"] + counts["switch_failure"]


def test_a_rack_that_is_silent_through_a_restore_hides_no_lost_packet():
    world = Scenario()
    world.deploy("a", "x")
    world.out_of_reach.add(min(world.fabric.endpoints))
    lost, counted = lost_in_a_restore(world, lambda: restore(world))
    assert counted >= lost > 0
    assert not count_gaps(world)


def with_a_rack_that_crashes_after_a_restore(*, is_heard_first: bool) -> tuple[Scenario, int, int]:
    def restore_and_crash():
        restore(world)
        world.wait(1)
        if is_heard_first:
            world.out_of_reach.clear()
            world.wait(5)
        world.wiring.kill(rack)
        world.wiring.start(rack)

    world = Scenario()
    world.deploy("a", "x")
    rack = world.promises.stored["a"][1].chain.service.ports[0].endpoint
    world.out_of_reach.add(rack)
    return world, *lost_in_a_restore(world, restore_and_crash)


def test_a_rack_that_crashes_once_it_has_been_heard_after_a_restore_hides_no_lost_packet():
    world, lost, counted = with_a_rack_that_crashes_after_a_restore(is_heard_first=True)
    assert counted >= lost > 0
    assert packet_counts(world.leader.state)["a"]["entered"] == len(world.promises.packets)
    [gap] = [each.message for each in world.leader.state.events.values() if "unknown number" in each.message]
    assert count_gaps(world) == 1  # Nobody knows what the rack's hosts sent as it crashed.
    assert "restore" not in gap


def test_a_rack_that_crashes_unheard_after_a_restore_hides_no_packet_that_its_switches_got():
    world, lost, counted = with_a_rack_that_crashes_after_a_restore(is_heard_first=False)
    assert counted >= lost > 0
    assert packet_counts(world.leader.state)["a"]["entered"] == len(world.promises.packets)
    assert count_gaps(world) == 1


@pytest.mark.parametrize("keeps_its_counts", [False, True])
@pytest.mark.parametrize("port", [0, 1])
def test_a_rack_that_is_found_dead_in_a_restore_has_its_last_counts_used(port, keeps_its_counts):
    def crash_and_restore():
        world.wiring.kill(rack)
        world.out_of_reach.clear()
        world.wait(1)
        restore(world)
        world.wait(10)
        assert count_gaps(world)
        world.wiring.start(rack)

    world = Scenario()
    world.deploy("a", "x")
    world.wiring.kept_counts_percent = 100 * keeps_its_counts
    rack = world.promises.stored["a"][1].chain.service.ports[port].endpoint
    world.out_of_reach.add(rack)
    world.wait(1)
    lost, counted = lost_in_a_restore(world, crash_and_restore)
    counts = packet_counts(world.leader.state)["a"]
    assert counted >= lost > 0
    if keeps_its_counts:
        sent = len(world.promises.packets)
        assert (counts["entered"], counts["delivered"], counted) == (sent, sent - lost, lost)
        assert not counts["unknown_fate"]


def with_a_store_that_was_lost_before_a_restore(*, a_rack_restarts=False) -> tuple[Scenario, int, int]:
    def restore_onto_nothing():
        latest = world.leader.state
        state = restoring.restored(saved, world.fabric, after_serial=latest.serial, now_s=world.now_s)
        world.store.commit(world.store.epoch, ledger.changes(latest, state))
        world.leader = world.leader_type(world)

    world = Scenario()
    world.deploy("a", "x")
    if a_rack_restarts:
        world.wait(10)
    saved = world.leader.state
    if a_rack_restarts:
        world.wait(20)
        world.send_packets = lambda: None
        world.wait(3)
        world.fail_node(world.promises.stored["a"][1].chain.service.ports[0].endpoint, "kill", 1)
        world.wait(10)
    return world, *lost_in_a_restore(world, restore_onto_nothing)


def test_the_loss_of_the_store_before_a_restore_hides_no_lost_packet():
    _, lost, counted = with_a_store_that_was_lost_before_a_restore()
    assert counted == lost > 0


@known_issue("Only the lost store had the counts of the rack's earlier process.")
def test_the_loss_of_the_store_hides_no_lost_packet_although_a_rack_has_restarted_since_the_backup():
    world, lost, counted = with_a_store_that_was_lost_before_a_restore(a_rack_restarts=True)
    assert lost > 0 and count_gaps(world)
    expect_once_mended(counted >= lost)


def test_the_loss_is_reported_as_unknown_if_the_store_was_lost_before_a_restore():
    world, lost, _ = with_a_store_that_was_lost_before_a_restore()
    assert lost > 0
    assert (count_gaps(world), world.leader.state.totals["a"].counter_losses) == (1, 1)


def test_a_restore_of_a_stopped_cluster_leaves_no_gap_although_every_node_restarts():
    world = Scenario()
    world.deploy("a", "x")
    stop(world)
    restore(world)
    restart_all(world)
    world.settle()
    assert not count_gaps(world)


def test_a_stop_saves_small_registers_together_and_not_one_deployment_at_a_time():
    world = Scenario()
    names = "abcdef"
    for name in names:
        world.deploy(name, "X")
    world.wait(2)
    world.leader.ask(reconciler.Stop("operator"))
    world.until(lambda: world.leader.state.stop)
    world.leader = world.leader_type(world)  # All traffic comes to rest, and nobody reads the registers.
    world.wait(10)
    assert not world.leader.state.saved_cells
    before = world.leader.state.serial
    stop(world)
    assert len(world.leader.state.saved_cells) == len(names)
    assert world.leader.state.serial - before < len(names)


def test_what_a_silent_rack_has_delivered_before_a_restore_does_not_stay_counted_as_lost():
    world = Scenario()
    world.deploy("a", "x")
    source, sink = world.promises.stored["a"][1].chain.service.ports
    world.out_of_reach.add(sink.endpoint)
    world.wiring.processes[source.endpoint].datagrams.append(world.promises.datagram("a", source, sink.port))
    for _ in range(5):
        world.tick(lambda: None)
    restore(world)
    for is_heard in (False, True):
        if is_heard:
            world.out_of_reach.clear()
        for _ in range(round(6 / world.tick_s)):
            world.tick(lambda: None)
    assert +packet_counts(world.leader.state)["a"] == {"entered": 1, "delivered": 1}


@pytest.mark.parametrize("leases", [[10], [10, 10], [10, None], [None, 10]])
def test_a_stop_with_a_lease_ends_by_itself_unless_the_operator_has_stopped_too(leases):
    world = Scenario()
    world.deploy("a", "x")
    for lease_s in leases:
        world.answer(world.leader.ask(reconciler.Stop("operator", lease_s)))
    world.leader = world.leader_type(world)
    world.wait(8)
    assert world.leader.state.stop
    world.wait(15)
    assert version_met(world, "a") == (None if None in leases else 1)


def test_a_cluster_whose_nodes_have_yet_to_come_up_is_not_said_to_stay_stopped():
    world = Scenario()
    world.deploy("a", "x")
    stop(world)
    assert stopping.stays_stopped(world.situation)
    for name in list(world.wiring.processes):
        world.fail_node(name, "kill", 5)
    world.until(lambda: not any(map(world.situation.up, world.fabric.neighbours)))
    assert world.leader.state.stop and not stopping.stays_stopped(world.situation)
