"""Whether new routes can hand each register's cells over to its owner, and give it a standby.

A generation gets an owner if the owner is expected to conclude all earlier generations. Otherwise its flows
wait, as for any silent switch.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace
from itertools import chain

from tasuki.fabric import Reason
from tasuki.forwarding import Export, Import, Purpose, Run
from tasuki.place import Routing
from tasuki.place.model import SINGLE_FAILURE
from tasuki.place.network import FAR
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.registers.quorums import is_the_tenants, latest_sets, needed, registers_of, replica_sets
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation, in_words

Hosts = tuple[tuple[str, ...], ...]


def sources(situation: Situation, current: Generation | None, release: Release) -> dict[str, tuple[str, ...]]:
    """Find the switches in reach that are to hand each register over, the present owner first."""
    return {
        register: tuple(dict.fromkeys(filter(situation.up, chain(*needed(situation, current, register)))))
        for register in registers_of(release)
    }


def awaited_standbys(
    situation: Situation, current: Generation | None, routing: Routing
) -> dict[str, set[str]]:
    """Find the registers whose owner has no standby here, with the holders that it cannot reach.

    Silent racks count too, since they could be its standby. If only room is short, it awaits nobody.
    An owner that awaits nobody, and that no packet can reach, shows no write and is left out.
    """
    found = {}
    for register, (owner, *standby) in routing.holders.items():
        if not standby and is_the_tenants(register):
            view = situation.network.without(replace(situation.outage(), draining=frozenset()))
            others = {node for each in replica_sets(situation, current, register) for node in each.switches}
            invited = situation.silent_endpoints().intersection(routing.entries)
            others.update(rack for rack in invited if not is_gone(situation, rack))
            found[register] = {
                each for each in others - {owner} if not situation.up(each) or view.hops(owner, each) >= FAR
            }
    return {
        register: awaited
        for register, awaited in found.items()
        if awaited or _may_get_packets(routing, routing.holders[register][0])
    }


def _may_get_packets(routing: Routing, switch: str) -> bool:
    return any(
        isinstance(entry.action, Run) and (entry.sources or entry.action.is_resumed)
        for entry in routing.entries[switch]
    )


def lacking_a_standby(routing: Routing, registers: Collection[str]) -> Reason:
    """Say why registers get no owner, given the routes in which their owners would be alone."""
    labels = tuple(sorted({f"switch {routing.holders[each][0]}" for each in registers}))
    names = ", ".join(sorted(registers))
    message = f"Flows wait, since no second node can keep {names}, and one crash would lose writes."
    remedy = "Give a second switch SRAM, or the way to a rack route entries. Or set `copies` to 1."
    return Reason(SINGLE_FAILURE, message, subjects=labels, remedy=remedy)


def left_behind(situation: Situation, current: Generation | None, routing: Routing) -> set[str]:
    """Return the registers whose owner on these routes would run without cells that still exist."""
    registers = set()
    for register in filter(is_the_tenants, routing.holders):
        passing_on = _all_passing_on(routing)[register]
        if any(passing_on.isdisjoint(each) for each in needed(situation, current, register)):
            registers.add(register)
    return registers


def is_outdated(situation: Situation, current: Generation | None, pending: Generation) -> bool:
    """Say whether a pending generation would do without a member that is needed, or is back after all."""
    for register, told in pending.keepers.items():
        expected = {(each.generation, switch) for each in told for switch in each.members}
        for replicas, _ in latest_sets(situation, current, register):
            if not all((replicas.generation, switch) in expected for switch in replicas.members):
                return True
    return bool(left_behind(situation, current, pending.routing))


def hosts_with_the_cells(
    situation: Situation, current: Generation | None, release: Release, hosts: Hosts, cut_off: Collection[str]
) -> Hosts:
    """Narrow the hosts of registers that cannot be handed over to any switches that have the cells."""
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        stuck = [register.id for register in segment.registers if register.id in cut_off]
        sets = [each for register in stuck for each in needed(situation, current, register)]
        fewer = tuple(host for host in row if all(host in each for each in sets))
        rows.append(() if stuck and fewer == row else fewer)
    return tuple(rows)


def pinned_by(
    situation: Situation, current: Generation | None, new: Generation, leaving: Collection[str]
) -> tuple[Reason, ...]:
    """Say why switches could never leave under new routes, which have no owner for their cells."""
    release = situation.state.release(new.release)
    for register in registers_of(release) if release else ():
        rows = () if register in new.routing.holders else needed(situation, current, register)
        if stuck := sorted({switch for row in rows for switch in row if switch in leaving}):
            message = f"No other switch can take over the register {register} from {in_words(stuck)} yet."
            return (Reason("registers", message, subjects=(register,)),)
    return ()


@cached_while_alive
def _all_passing_on(routing: Routing) -> dict[str, set[str]]:
    return {register: _passing_on(routing, register) for register in filter(is_the_tenants, routing.holders)}


def _passing_on(routing: Routing, register: str) -> set[str]:
    """Return a register's holders, and the switches that hand it over to its owner."""
    holders = routing.holders[register]
    return {*holders, *_exporters(routing).get((register, holders[0]), ())}


@cached_while_alive
def _exporters(routing: Routing) -> Mapping[tuple[str, str], list[str]]:
    """List, by a register and the switch that imports it, the switches that hand it over."""
    exporters: dict[tuple[str, str], list[str]] = {}
    for node, entries in routing.entries.items():
        for entry in entries:
            action = entry.action
            if not (isinstance(action, Export) and action.purpose is Purpose.HAND_OVER):
                continue
            end, last = node, entry
            while not isinstance(last.action, Import):
                hop = last.groups[0][0]
                end, last = hop.node, routing.entries[hop.node][hop.entry]
            for register in action.registers:
                exporters.setdefault((register.id, end), []).append(node)
    return exporters
