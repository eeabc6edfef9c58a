"""Which machine speaks for a store member that has moved, or is moving.

A witness speaks for a member only if it can have that member's log. A layout says where a member is to run,
but only etcd's membership says where it votes. So each disk has a `Roster`: the membership that its member
was last seen to have applied. The roster is lost, or goes back in time, together with the log beside it.

A former seat must be heard until some roster shows that it was given up. The log beside that roster has
every write that the seat acknowledged. A new seat counts once some roster lists it, and its member does not
run until both others' rosters do. So one bad disk cannot hide a seat that has voted.

If no present seat has ever had a leader, then at least two disks are lost, and the store with them. It is
founded anew on the present seats, for a restore, and the former seats have no part in that.
"""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import closing

import httpx
import msgspec

from tasuki.cluster.etcd.admission import MemberStanding, Roster
from tasuki.cluster.layout.blueprint import Blueprint, Seat
from tasuki.cluster.state import Role
from tasuki.errors import UnavailableError
from tasuki.wire.directory import Tls
from tasuki.wire.security import client_context

_WITNESS_TIMEOUT_S = 5.0
_PEER_TIMEOUT_S = 0.5


async def ask_witness(seat: Seat, tls: Tls | None) -> MemberStanding:
    address = seat.address("witness")
    try:
        async with asyncio.timeout(_WITNESS_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(
                address.host, address.port, ssl=client_context(tls)
            )
            with closing(writer):
                return msgspec.json.decode(await reader.readline(), type=MemberStanding)
    except (OSError, msgspec.DecodeError) as error:
        raise UnavailableError(f"Machine {seat.machine} does not answer for {seat.name}.") from error


async def hear_witnesses(blueprint: Blueprint, tls: Tls | None) -> dict[Seat, MemberStanding]:
    """Return the standing of each seat that may vote. Raises `UnavailableError` unless all have answered."""
    heard = {seat: await ask_witness(seat, tls) for seat in map(blueprint.seat, blueprint.names(Role.STORE))}
    if not any(standing.has_had_a_leader for standing in heard.values()):
        return heard
    for seat in reversed(blueprint.former_seats):
        if may_be_taken(seat, blueprint, _rosters(heard)):
            heard[seat] = await ask_witness(last_on_its_disk(seat, blueprint), tls)
    rosters = _rosters(heard)
    known = {*blueprint.former_peers, *(seat.url("peer") for seat in heard)}
    if any(roster.peers - known for roster in rosters):
        raise UnavailableError("A store member has moved. Give this machine the latest cluster file.")
    return {seat: standing for seat, standing in heard.items() if may_be_taken(seat, blueprint, rosters)}


def _rosters(heard: Mapping[Seat, MemberStanding]) -> list[Roster]:
    return [standing.roster for standing in heard.values() if standing.roster]


def may_be_taken(seat: Seat, blueprint: Blueprint, rosters: Collection[Roster]) -> bool:
    """Say whether a seat may still be, or may already be, in etcd's membership."""
    history = [each.url("peer") for each in blueprint.seats_of(seat.name)]
    left = {url for roster in rosters for url in roster.left}
    listed = left.union(*(roster.peers for roster in rosters))
    latest = next((url for url in reversed(history) if url in listed), history[0])
    return seat.url("peer") == latest and latest not in left


def last_on_its_disk(seat: Seat, blueprint: Blueprint) -> Seat:
    """A member that returns to a machine finds its earlier log there, and bears witness of that."""
    seats = blueprint.seats_of(seat.name)
    return [each for each in seats if (each.machine, each.host) == (seat.machine, seat.host)][-1]


async def seats_known_to(seat: Seat, blueprint: Blueprint, tls: Tls | None) -> list[Seat]:
    """Ask a running member which seats are taken, as etcd does to join. That needs no quorum."""
    try:
        async with httpx.AsyncClient(verify=client_context(tls) or True, trust_env=False) as client:
            answer = await client.get(f"{seat.url('peer')}/members", timeout=_PEER_TIMEOUT_S)
        urls = {url for member in answer.raise_for_status().json() for url in member["peerURLs"]}
    except (httpx.HTTPError, OSError) as error:
        raise UnavailableError(f"{seat.name} does not run on machine {seat.machine}.") from error
    seats = (each for name in blueprint.names(Role.STORE) for each in blueprint.seats_of(name))
    return [each for each in seats if each.url("peer") in urls]
