"""Manages one etcd member for the supervisor: its settings, its admission, and its status for its peers."""

import asyncio
import shutil
import socket
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

import msgspec
import structlog

from tasuki.cluster.etcd.admission import VACANT, MemberStanding, Roster, may_vote
from tasuki.cluster.etcd.audit import failing_keys, until_found_damaged
from tasuki.cluster.etcd.damage import committed_before_damage, database_file, restore_length
from tasuki.cluster.etcd.reseating import listed_members, remove_seat, take_seat
from tasuki.cluster.etcd.seats import (
    ask_witness,
    hear_witnesses,
    last_on_its_disk,
    may_be_taken,
    seats_known_to,
)
from tasuki.cluster.etcd.wal import LogPosition, log_files, log_position
from tasuki.cluster.layout.blueprint import PLAIN_PEER_PORT, Blueprint, Seat
from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import TasukiError, UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.system.private_files import replace_file
from tasuki.wire.listener import Listener, tcp_listener
from tasuki.wire.peers import Origin
from tasuki.wire.security import server_context

_CALL_TIMEOUT_S = 0.5
_MOST_ASKERS = 64
_HAND_OVER_TIMEOUT_S = 5.0
_RETRY_PAUSE_S = 0.1
_COMPLAIN_EVERY_S = 10.0
_CRASHES_OF_A_FAILING_MEMBER = 3
"""This many crashes in a row, each within `_STEADY_AFTER_S` of its start."""
_STEADY_AFTER_S = 60.0
_FAR_BEHIND_ENTRIES = 1_000
"""From here on a member may well be sent a whole database, and then to read that first costs no more."""

_TUNING = {
    "heartbeat-interval": 50,
    "election-timeout": 500,
    "pre-vote": True,  # or a member that wakes from a pause deposes a healthy leader
    "snapshot-count": 2_000,  # bounds the log on disk, what a member replays, and the memory that holds it
    "max-wals": 2,
    "quota-backend-bytes": 8 << 30,
    "enable-grpc-gateway": False,
    "logger": "zap",
    "log-level": "warn",
}

_Identity = list[tuple[int, int, int]]

log = structlog.get_logger()


def find_etcd() -> str | None:
    """Find the etcd that `make install` put beside the interpreter, or else the one on PATH."""
    return shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")


class EtcdMember:
    """With a `former_seat`, it is what a member has left behind on this machine (see `former_seats`)."""

    def __init__(
        self, name: str, blueprint: Blueprint, state: StateFolder, *, former_seat: Seat | None = None
    ) -> None:
        if (etcd := find_etcd()) is None:
            raise TasukiError("etcd is not installed: run `make etcd`, or put it on PATH.")
        self._name = name
        self._former_seat = former_seat
        self._others = [other for other in blueprint.names(Role.STORE) if other != name]
        self.blueprint = blueprint
        self._tls = blueprint.store_tls(state)
        self._disk = state.disk(name)
        self._settings_file = state.path / f"{name}.json"
        self._seal = self._disk / "member" / "seal"
        self._roster_file = self._disk / "member" / "roster.json"
        self._noting_roster = asyncio.Lock()
        self._seal_at_start: _Identity | None = None
        self._trusted_disk: _Identity | None = None
        self._running = False
        self._started_s = 0.0
        self._early_crashes = 0
        self._has_started_afresh = False
        self._is_found_damaged = False
        self._examination: tuple[_Identity, asyncio.Task[LogPosition | None]] | None = None
        self.command = (etcd, "--config-file", str(self._settings_file))

    @property
    def seat(self) -> Seat:
        return self._former_seat or self.blueprint.seat(self._name)

    async def admit(self, release: Callable[[], None]) -> None:
        """Call `release`, which lets `command` run, once that is safe (see `admission`).

        A disk that fails keeps only its own member waiting.
        """
        while True:
            try:
                await self._prepare_to_run()
            except OSError as error:
                log.error("a store member's disk cannot be read", name=self._name, error=str(error))
                await asyncio.sleep(_COMPLAIN_EVERY_S)
            else:
                release()
                return

    async def _prepare_to_run(self) -> None:
        if await asyncio.to_thread(restore_length, self._disk):
            log.warning("a store member's database had been cut short", name=self._name)
        if not self._in_doubt():
            await self._give_the_lead_to_the_sounder(self._others_by_layout())
        founding = await self._wait_for_admission() if self._in_doubt() else False
        others = None if log_files(self._disk) else await self._seated_others()
        settings = msgspec.json.encode(self.settings(founding=founding, others=others))
        try:
            replace_file(self._settings_file, settings, durable=False)
            self._disk.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._seal.parent.mkdir(mode=0o700, exist_ok=True)
            self._seal.touch()
        except OSError as error:
            log.error("a store member's disk cannot be written", name=self._name, error=str(error))
        self.note_running()

    async def audit(self, kill: Callable[[], None]) -> None:
        """Call `kill` if this member's keys turn out to be damaged. It will then start afresh."""
        while not await self._note_roster():  # noqa: ASYNC110
            await asyncio.sleep(_CALL_TIMEOUT_S)
        with ExitStack() as stack:
            own, *others = (
                stack.enter_context(closing(self._connect(seat)))
                for seat in [self.seat, *self._others_by_layout()]
            )
            await until_found_damaged(own, others, rank=self.blueprint.names(Role.STORE).index(self._name))
        log.error("a store member holds damaged data", name=self._name)
        self._is_found_damaged = True
        kill()

    @property
    def is_running(self) -> bool:
        """Whether it has been admitted, and has not ended since."""
        return self._running

    def note_running(self) -> None:
        self._seal_at_start = _identify([self._seal])
        self._running, self._started_s = True, time.monotonic()
        self._is_found_damaged = False

    def note_exit(self, *, crashed: bool) -> None:
        """A disk is trusted if its etcd was killed, and it is still the disk that etcd was started on."""
        if self._running:
            self._running, self._trusted_disk = False, None
            is_early = crashed and time.monotonic() < self._started_s + _STEADY_AFTER_S
            self._early_crashes = self._early_crashes + 1 if is_early else 0
            self._has_started_afresh &= is_early
            if not crashed and not self._is_found_damaged and self._seal_at_start == _identify([self._seal]):
                self.vouch_for_disk()

    def vouch_for_disk(self) -> None:
        """Trust the disk for as long as it stays as it is now. Trust is never saved to a disk."""
        self._trusted_disk = _identify(log_files(self._disk))

    def bear_witness(self) -> Listener:
        """Tell this member's standing to whichever supervisor asks, with the certificate of the moment."""

        async def tell(connection: socket.socket, _: Origin) -> None:
            transport, _protocol = await asyncio.get_running_loop().connect_accepted_socket(
                asyncio.Protocol, connection, ssl=server_context(self._tls)
            )
            with closing(transport):
                transport.write(msgspec.json.encode(await self._standing()) + b"\n")

        address = self.seat.address("witness")
        return Listener([tcp_listener(address)], tell, most_strangers=_MOST_ASKERS)

    async def is_needed(self) -> bool:
        """Say whether this seat may be in the membership while one of the other members does not answer."""
        with suppress(UnavailableError):
            await self._read_from(await self._seated_others())
            return False
        rosters = []
        for other in self._others_by_layout():
            with suppress(UnavailableError):
                rosters += await self._rosters_of([other])
        return may_be_taken(self.seat, self.blueprint, [self._roster(), *rosters])

    async def give_up_seat(self) -> bool:
        """Take this stopped member out of the membership. Say whether both others have noted that it is."""
        with suppress(UnavailableError):
            others, url = await self._seated_others(), self.seat.url("peer")
            await self._read_from(others)
            await self._rosters_of(others)  # A roster shows a seat as left only if it has listed it.
            with closing(self._connect(others[0])) as other:
                await remove_seat(url, other)
            await self._read_from(others)
            return all(roster.peers and url not in roster.peers for roster in await self._rosters_of(others))
        return False

    def settings(self, *, founding: bool, others: Sequence[Seat] | None = None) -> dict[str, Any]:
        """With an empty disk, etcd starts only if the `others` are just those of its membership."""
        url = self.seat.url
        seats = sorted([self.seat, *(others or self._others_by_layout())], key=lambda seat: seat.name)
        peer_ports = [port for port in (PLAIN_PEER_PORT, "peer") if port in self.seat.ports]
        settings = _TUNING | {
            "name": self._name,
            "data-dir": str(self._disk),
            "listen-client-urls": url("client"),
            "advertise-client-urls": url("client"),
            "listen-peer-urls": ",".join(map(url, peer_ports)),
            "initial-advertise-peer-urls": url(peer_ports[0]),
            "initial-cluster": ",".join(f"{seat.name}={seat.url(peer_ports[0])}" for seat in seats),
            "initial-cluster-token": self.blueprint.id,
            "initial-cluster-state": "new" if founding else "existing",
        }
        if self._tls:
            security = settings["client-transport-security"] = {
                "trusted-ca-file": str(self._tls.authority),
                "cert-file": str(self._tls.certificate),
                "key-file": str(self._tls.key),
                "client-cert-auth": True,
            }
            # A peer may call from another of its machine's addresses than the one in its certificate.
            # etcd 3.4 and 3.5 take that only as a field of their own structure. Later ones have a key for it,
            # and overwrite the field with that key's value.
            settings["peer-transport-security"] = security | {"skip-client-san-verification": True}
            settings["PeerTLSInfo"] = {"SkipClientSANVerify": True}
        return settings

    async def _wait_for_admission(self) -> bool:
        """Returns whether the three are founding a new cluster."""
        loop = asyncio.get_running_loop()
        complain_at = loop.time() + _COMPLAIN_EVERY_S
        while True:
            with suppress(UnavailableError):
                if not self._former_seat:  # Beside two sound members, a former seat has only to be given up.
                    await self._prepare_to_follow(await self._seated_others())
                    return False
            why = "Its log may lack writes."
            try:
                standings = await self._hear_all()
                if standings[self._name] is not VACANT and may_vote(self._name, standings):
                    founding = not any(standing.has_had_a_leader for standing in standings.values())
                    if founding or log_files(self._disk) or await self._can_fetch_membership():
                        return founding
            except UnavailableError as error:
                why = str(error)
            if loop.time() > complain_at:
                complain_at += _COMPLAIN_EVERY_S
                log.warning("a store member waits to hear from both others", name=self._name, why=why)
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def _hear_all(self) -> dict[str, MemberStanding]:
        """Return each member's standing. This member's is `VACANT` unless its seat's log is on this disk."""
        standings = dict.fromkeys([self._name, *self._others], VACANT)
        for seat, standing in (await hear_witnesses(self.blueprint, self._tls)).items():
            if seat.name != self._name or last_on_its_disk(seat, self.blueprint) == self.seat:
                standings[seat.name] = standing
        return standings

    async def _prepare_to_follow(self, others: Sequence[Seat]) -> None:
        """Apply rule 1 of `admission`.

        The two others swap the lead, since an etcd leader never resends what it was once told is saved.
        """
        await self._read_from(others)
        is_new = await self._takes_a_new_seat(others)
        first, second = map(self._connect, others)
        with closing(first), closing(second):
            await _hand_over(*await _leader_first(first, second))
        if is_new and log_files(self._disk):
            self._set_disk_aside()  # The disk is from an earlier stay on this machine.
        if self._is_found_damaged or (self._is_failing() and not self._has_started_afresh):
            self._set_disk_aside()
        await self._give_the_lead_to_the_sounder(others)

    async def _takes_a_new_seat(self, others: Sequence[Seat]) -> bool:
        """Say whether this member has moved here, and has yet to run. Both others then know of the move."""
        if not self.blueprint.former_peers:
            return False
        await self._rosters_of(others)  # A roster shows the former seat as left only if it has listed it.
        with closing(self._connect(others[0])) as other:
            if not await take_seat(self._name, self.blueprint, other):
                return False
        if any(self.seat.url("peer") not in roster.peers for roster in await self._rosters_of(others)):
            raise UnavailableError(f"Another member has yet to note that {self._name} has moved.")
        return True

    def _set_disk_aside(self) -> None:
        """Start afresh, now that both others are known to hold every write. The old files are kept."""
        aside = self._disk / "damaged"
        try:
            shutil.rmtree(aside, ignore_errors=True)
            (self._disk / "member").rename(aside)
        except OSError as error:
            log.error("a store member's files cannot be set aside", name=self._name, error=str(error))
        else:
            # Once is enough for crashes: a second time would replace the files that are kept.
            self._has_started_afresh = True
            log.warning("a store member starts afresh", name=self._name, old_files=aside)

    def _connect(self, seat: Seat) -> EtcdConnection:
        return EtcdConnection(str(last_on_its_disk(seat, self.blueprint).address("client")), self._tls)

    def _others_by_layout(self) -> list[Seat]:
        return [self.blueprint.seat(name) for name in self._others]

    def _possible_others(self) -> list[Seat]:
        """List the other members' seats, and then the seat that one of them may still be moving from."""
        last_left = self.blueprint.former_seats[-1:]
        moving = [self.blueprint.seats_of(seat.name)[:-1] for seat in last_left if seat.name != self._name]
        return [*self._others_by_layout(), *(seat for seats in moving for seat in reversed(seats))]

    async def _seated_others(self) -> list[Seat]:
        """List the other seats in etcd's membership, or those of the layout if no member runs to tell."""
        for other in self._possible_others() if self.blueprint.former_seats else ():
            with suppress(UnavailableError):
                seats = await seats_known_to(other, self.blueprint, self._tls)
                return [seat for seat in seats if seat.name != self._name]
        return self._others_by_layout()

    async def _read_from(self, others: Sequence[Seat]) -> None:
        """Raise `UnavailableError` unless two other members answer a linearizable read."""
        if len(others) != len(self._others):
            raise UnavailableError("A store member is between two seats.")
        for seat in others:
            with closing(self._connect(seat)) as other:
                await other.call("KV/Range", messages.RangeRequest(key=b"any"), timeout_s=_CALL_TIMEOUT_S)

    async def _give_the_lead_to_the_sounder(self, others: Sequence[Seat]) -> None:
        """Make the sounder member lead, since a member that lags far is sent its leader's database.

        If the others do not answer, the quorum may need this member at once. The audit then mends it later.
        """
        first, second = map(self._connect, others)
        with closing(first), closing(second), suppress(UnavailableError, OSError):
            leader, follower = await _leader_first(first, second)
            latest = (await _status(follower)).raftIndex
            if latest - (await asyncio.to_thread(log_position, self._disk)).index < _FAR_BEHIND_ENTRIES:
                return
            if (failures := await failing_keys(leader)) and await failing_keys(follower) < failures:
                log.warning("etcd's leader holds damaged data, and must hand over", returning=self._name)
                await _hand_over(leader, follower)

    async def _rosters_of(self, seats: Sequence[Seat]) -> list[Roster]:
        return [roster for seat in seats if (roster := (await ask_witness(seat, self._tls)).roster)]

    def _roster(self) -> Roster:
        try:
            return msgspec.json.decode(self._roster_file.read_bytes(), type=Roster)
        except (OSError, msgspec.DecodeError):
            return Roster()

    async def _note_roster(self) -> bool:
        """Save the membership that this member has applied. Say whether the saved roster is now current."""
        if not self.blueprint.authority:  # Without a cluster file, no member can move.
            return True
        if not self._running:
            return False
        with suppress(UnavailableError, OSError), closing(self._connect(self.seat)) as own:
            async with self._noting_roster:
                members, earlier = await listed_members(own, timeout_s=_CALL_TIMEOUT_S), self._roster()
                peers = frozenset(url for member in members for url in member.peerURLs)
                if peers != earlier.peers:
                    roster = Roster(peers, left=(earlier.left | earlier.peers) - peers)
                    await asyncio.to_thread(replace_file, self._roster_file, msgspec.json.encode(roster))
            return True
        return False

    async def _can_fetch_membership(self) -> bool:
        """With an empty disk, etcd gives up unless a running member tells it who the members are."""
        for seat in self._possible_others():
            address = seat.address("peer")
            with suppress(OSError):
                async with asyncio.timeout(_CALL_TIMEOUT_S):
                    _, writer = await asyncio.open_connection(address.host, address.port)
                writer.close()
                return True
        return False

    async def _standing(self) -> MemberStanding:
        await self._note_roster()
        files, roster = self._files(), self._roster()
        committed = await self._examine(files) if self._is_failing() else None
        # In this order, a member that is still in doubt cannot have moved since its position was read.
        position = await asyncio.to_thread(log_position, self._disk)
        if not self._is_failing() or self._files() != files:
            return MemberStanding(position, self._in_doubt(), roster=roster)
        return MemberStanding(
            position, self._in_doubt(), is_failing=True, committed_before_damage=committed, roster=roster
        )

    async def _examine(self, files: _Identity) -> LogPosition | None:
        """Look for damage once for each state of the files, since it takes longer than an asker waits."""
        if self._examination is None or self._examination[0] != files:
            looking = asyncio.to_thread(committed_before_damage, self._disk)
            self._examination = files, asyncio.create_task(looking)
        return await asyncio.shield(self._examination[1])

    def _files(self) -> _Identity:
        return _identify([database_file(self._disk), *log_files(self._disk)])

    def _is_failing(self) -> bool:
        return not self._running and self._early_crashes >= _CRASHES_OF_A_FAILING_MEMBER

    def _in_doubt(self) -> bool:
        if self._running:
            return False
        return not self._trusted_disk or self._trusted_disk != _identify(log_files(self._disk))


async def _status(member: EtcdConnection) -> Any:
    return await member.call("Maintenance/Status", messages.StatusRequest(), timeout_s=_CALL_TIMEOUT_S)


async def _leader_first(one: EtcdConnection, other: EtcdConnection) -> tuple[EtcdConnection, EtcdConnection]:
    status = await _status(one)
    return (one, other) if status.leader == status.header.member_id else (other, one)


async def _hand_over(leader: EtcdConnection, follower: EtcdConnection) -> None:
    move = messages.MoveLeaderRequest(targetID=(await _status(follower)).header.member_id)
    await leader.call("Maintenance/MoveLeader", move, timeout_s=_HAND_OVER_TIMEOUT_S)


def _identify(files: list[Path]) -> _Identity:
    """A copy or an earlier state of a file has another change time, and no program can set that."""
    return [(s.st_ino, s.st_size, s.st_ctime_ns) for s in map(Path.stat, filter(Path.exists, files))]
