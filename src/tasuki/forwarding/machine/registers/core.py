"""All of a node's holders, relays and arbiters, behind one interface.

Any event that may change a holder's role triggers a review of all of that deployment's holders and streams on
this node. There are few of them, and a steady stream of writes and receipts needs no review.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec

from tasuki.forwarding.entries import Arbiter, Export, Import, Purpose, Run
from tasuki.forwarding.fast_path import FastPath
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.registers.copies import RegisterCopies, TrackedCells, have_one_user
from tasuki.forwarding.machine.registers.gates import Gates
from tasuki.forwarding.machine.registers.holder import Holder, HolderRole
from tasuki.forwarding.machine.registers.offload import Offload
from tasuki.forwarding.machine.registers.relays import Address, StreamRelay
from tasuki.forwarding.machine.registers.switchover import Quiesce
from tasuki.forwarding.machine.registers.transfers import End, Transfers
from tasuki.forwarding.machine.registers.voter import Voter
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.messages import (
    Broken,
    CellsReceipt,
    CellWrites,
    Grant,
    Status,
    StreamMessage,
    WatchCover,
)
from tasuki.forwarding.node import Phase, Progress
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import RESTORED, Holding


@dataclass(slots=True)
class _GenerationShare:
    """This node's part in one generation's registers. `holder_of` is by register."""

    generation: NodeGeneration
    holders: list[Holder] = field(default_factory=list)
    holder_of: dict[str, Holder] = field(default_factory=dict)
    ends: list[End] = field(default_factory=list)
    stations: dict[Address, End | StreamRelay] = field(default_factory=dict)


class NodeRegisters:
    def __init__(self, traffic: NodeTraffic, copies: RegisterCopies, fast_path: FastPath | None) -> None:
        self.offload = Offload(traffic, fast_path)
        self._stirred: dict[Vertex, None] = {}
        self._has_news = False
        self._copies, copies.on_synced = copies, self._note_news
        self.gates = Gates(traffic, copies.log, self._stirred)
        self._traffic = traffic
        self._transfers = Transfers()
        self._shares: dict[int, _GenerationShare] = {}
        self._kept: Collection[str] = ()
        self._to_review: dict[str, None] = {}
        self._to_ping: dict[End, None] = {}
        self._reported: dict[int, object] = {}
        self.quiesce: Quiesce = lambda _, on_reply: on_reply()
        self.note_passed: Callable[[Vertex], None] = lambda _: None

    def _note_news(self) -> None:
        self._has_news = True

    # Generations

    def add(self, generation: NodeGeneration) -> None:
        self.offload.reclaim(generation.routes.deployment)
        self.account()
        share, runs = _GenerationShare(generation), dict[str, list[Vertex]]()
        for vertex in generation.vertices:
            if vertex.entry.watched:
                station = self._new_station(vertex)
                share.stations.update(dict.fromkeys(station.addresses(), station))
                share.ends += [station] if isinstance(station, End) else []
            elif vertex.registers:
                runs.setdefault(vertex.registers[0].id, []).append(vertex)
        pairs = [end for end in share.ends if end.purpose is not Purpose.HAND_OVER]
        for first in dict.fromkeys([*runs, *(next(iter(end.copies)) for end in pairs)]):
            ends = sorted((end for end in pairs if first in end.copies), key=lambda end: end.purpose)
            self._add_holder(share, runs.get(first, []), ends)
        if share.stations or share.holders:
            self._shares[generation.number] = share
            self.review(generation)

    def _new_station(self, vertex: Vertex) -> End | StreamRelay:
        action, generation = vertex.entry.action, vertex.generation
        if isinstance(action, Export | Import):
            copies = {each.id: self._copies.attach(each, generation) for each in action.registers}
            self._transfers.add(end := End(vertex, action, self._traffic, copies))
            return end
        if isinstance(action, Arbiter):
            return Voter(
                vertex, self._traffic, [self._copies.attach(r, generation) for r in action.registers]
            )
        return StreamRelay(vertex, self._traffic)

    def _add_holder(self, share: _GenerationShare, runs: list[Vertex], ends: list[End]) -> None:
        first = (runs[0] if runs else ends[0].vertex).entry.action
        registers = (runs[0] if runs else ends[0].vertex).registers
        copies = [self._copies.attach(register, share.generation) for register in registers]
        hand_overs = (end for end in share.ends if end.purpose is Purpose.HAND_OVER and end.goes_back)
        holder = Holder(
            self._traffic.node,
            share.generation,
            is_owner=isinstance(first, Run) and not first.standby,
            copies=copies,
            runs=runs,
            ends=ends,
            sources=[*ends, *(end for end in hand_overs if any(copy.id in end.copies for copy in copies))],
            gates=self.gates,
            transfers=self._transfers,
            quiesce=self.quiesce,
        )
        share.holders.append(holder)
        for copy in copies:
            copy.stand(share.generation.number, holder.standing)
        share.holder_of.update((copy.id, holder) for copy in copies)
        for run in runs:
            run.holder, run.gate, run.duty = holder.number, holder.gate, Duty.HOLD

    def cells_of(self, run: Vertex) -> dict[str, TrackedCells]:
        """Return the cells that an entry runs on, by the name of their array."""
        return {register.name: self._copies.by_id[register.id].cells for register in run.registers}

    def remove(self, generation: NodeGeneration) -> None:
        """Remove a generation, whose holders must have been reclaimed and their packets accounted for."""
        self.offload.reclaim_relays(generation.number)
        if share := self._shares.pop(generation.number, None):
            for holder in share.holders:
                holder.resign()
            for station in share.stations.values():
                if isinstance(station, Voter):
                    station.resign()
                    self._has_news = True
            for end in share.ends:
                self._transfers.remove(end)
                self._to_ping.pop(end, None)
            self._reported.pop(generation.number, None)
            self._copies.detach(generation.number)
            self.keep(self._kept)
            self.review(generation)

    def keep(self, register_ids: Collection[str]) -> None:
        """Keep the cells and votes of exactly these registers, even if no generation names them."""
        self._kept = register_ids
        self._copies.drop_all_but(register_ids)

    def keep_all(self) -> None:
        """Keep every copy until the next call of `keep`."""
        self.keep(list(self._copies.by_id))

    # Events

    def account(self) -> None:
        """Take in all that the loop has done: its output, its counts, and its writes to registers."""
        self._traffic.sort_output()
        ran = self._traffic.collect_counts()
        for run in ran:
            if run.gate and run.digests:  # Only the machine can withhold digests.
                self.offload.reclaim(run.generation.routes.deployment)
        waiting = (gate.runs[0] for gate in self._traffic.busy_gates if gate.unstamped)
        holders = dict.fromkeys(self._holder_of(run) for run in (*ran, *waiting) if run.registers)
        for holder in holders | self.offload.take_unpublished():
            if not holder.is_offloaded:
                holder.publish()
                if holder.is_lone:
                    self.offload.note_steady_step(holder)
        for run in ran:
            for kind in run.digests:
                kind.take_new(withhold=False)

    def receive(self, neighbour: str, message: StreamMessage) -> None:
        share = self._shares.get(message.generation)
        station = share.stations.get((neighbour, message.tag, message.goes_back)) if share else None
        if share is None or station is None or station.is_muted:
            if isinstance(message, Status) and message.is_ping:  # Silence would keep an arbiter from voting.
                self._traffic.send(neighbour, Broken(message.tag, message.generation, not message.goes_back))
            return
        if isinstance(message, Status) and (share.generation.order or share.generation.is_mending):
            self._has_news = True
        if isinstance(message, CellsReceipt):
            slowest = min(message.bytes_per_s, self._traffic.links.bytes_per_s(neighbour))
            message = msgspec.structs.replace(message, bytes_per_s=slowest)
        if isinstance(message, WatchCover):
            self._receive_watch(station, message)
        elif isinstance(station, End):
            self._receive_at_end(share, station, message)
            self._review_all()  # A holder that must stop does so before another packet can run.
        elif isinstance(station, Voter):
            self._receive_at_arbiter(station, message)
        else:
            station.take(message)
            if isinstance(message, CellWrites | CellsReceipt):
                self.offload.offload_relay(station, goes_back=message.goes_back)

    def _receive_watch(self, station: End | StreamRelay, watch: WatchCover) -> None:
        """It may come from a relay, and so says nothing of the far end."""
        if isinstance(station, End):
            station.is_watched = True
            station.ping()
            self.review(station.generation)
        else:
            station.send(watch)

    def _receive_at_arbiter(self, voter: Voter, message: StreamMessage) -> None:
        self.offload.reclaim(voter.generation.routes.deployment)
        self.account()
        before = voter.vote, voter.stamp.term
        voter.take(message)
        self._has_news |= before != (voter.vote, voter.stamp.term)
        if voter.follows(message) and have_one_user(voter.copies):
            self.offload.note_steady_step(voter)
        elif voter.follows(message):
            self.review(voter.generation)
            self._review_all()  # This node may be a holder of the same copies in another generation.

    def _receive_at_end(self, share: _GenerationShare, end: End, message: StreamMessage) -> None:
        self.offload.reclaim(share.generation.routes.deployment)
        holder = _holder_at(share, end)
        is_steady = False
        if end.is_broken and _is_from_the_far_end(message):
            end.note_repair()
            self.review(share.generation)
        if isinstance(message, Broken):
            end.note_break(message)
        elif isinstance(message, Grant):
            end.note_grant()
            if holder and message.vote.round > holder.vote.round:
                holder.vote = message.vote
        elif isinstance(message, Status):
            self.account()
            end.take_status(message)
        elif isinstance(message, CellsReceipt):
            is_steady = holder is not None and self._take_receipt(holder, message)
        elif isinstance(message, CellWrites):
            self.account()
            is_steady = end.take_writes(message) and holder is not None and self._follows_steadily(holder)
        if is_steady and holder:
            self.offload.note_steady_step(holder)
        else:
            self.review(share.generation)

    def _take_receipt(self, holder: Holder, receipt: CellsReceipt) -> bool:
        """Say whether it needs no review."""
        is_of_the_same_term = holder.receipt.term == receipt.stamp.term
        holder.bytes_per_s = receipt.bytes_per_s
        holder.take_receipt(receipt.stamp)
        return is_of_the_same_term and holder.is_running

    def _follows_steadily(self, holder: Holder) -> bool:
        """If some writes can change no role here, send their receipt. Say whether it was sent."""
        own, number = holder.stamp, holder.generation.number
        is_steady = holder.role is HolderRole.FOLLOWING and own.term == (number, holder.standing.round)
        if (
            is_steady
            and holder.is_the_only_user
            and not any(run.held or run.gated_packets for run in holder.runs)
        ):
            holder.send_receipt()
            return True
        return False

    def end_session(self, neighbour: str) -> None:
        for share in self._shares.values():
            if neighbour not in share.generation.loading:
                self._break_streams(share, (neighbour,))

    def _break_streams(self, share: _GenerationShare, neighbours: Collection[str]) -> None:
        number = share.generation.number
        for (sender, tag, goes_back), station in share.stations.items():
            if sender in neighbours and isinstance(station, StreamRelay):
                self.offload.reclaim_relays(number)
                station.lose(Broken(tag, number, goes_back))
            elif sender in neighbours and isinstance(station, End):
                self._receive_at_end(share, station, Broken(tag, number, goes_back))

    def retry(self) -> None:
        """Ask along each broken stream that is still of use."""
        for end in self._to_ping:
            end.ping()
            self.review(end.generation)

    def tick(self) -> None:
        self.account()
        self.gates.tick()

    # Planned outages: see `outages.py`

    def watch(self, generation: NodeGeneration) -> None:
        """Have the holders say whether they are covered. Most never need to."""
        for station in dict.fromkeys(self._share_of(generation).stations.values()):
            if not station.vertex.closed:
                station.watch()

    def _share_of(self, generation: NodeGeneration) -> _GenerationShare:
        return self._shares.get(generation.number) or _GenerationShare(generation)

    def are_covered(self, generation: NodeGeneration) -> bool:
        """Say whether each register with a member or a stream here is paired, over two whole streams."""
        share = self._share_of(generation)
        in_use = (each for each in share.stations.values() if each.vertex.is_open)
        stations = (_holder_at(share, each) if isinstance(each, End) else each for each in in_use)
        return all(each and each.are_both_covered for each in stations)

    def may_seal(self, generation: NodeGeneration) -> bool:
        share = self._share_of(generation)
        holders = (holder for holder in share.holders if holder.role is not HolderRole.OVER)
        return self.are_covered(generation) and all(
            each.follows_a_runner and not each.pair.wants_to_run for each in holders
        )

    def suspend(self, generation: NodeGeneration) -> None:
        """Break a generation's streams. Its members keep their cells, standings and votes."""
        self.reclaim(generation)
        self.offload.reclaim_relays(generation.number)
        share = self._share_of(generation)
        for station in dict.fromkeys(share.stations.values()):
            station.mute()
            generation.is_mending |= station.vertex.is_open
        self._break_streams(share, generation.neighbours)
        for holder in share.holders:
            holder.switchover.is_aside = True
        self.review(generation)

    def resume(self, generation: NodeGeneration) -> None:
        share = self._share_of(generation)
        for station in share.stations.values():
            station.is_muted = False
        for end in share.ends:
            end.ping()
        self.review(generation)

    def has_mended(self, generation: NodeGeneration) -> bool:
        share = self._share_of(generation)
        are_in_place = all(holder.is_in_place for holder in share.holders)
        return not generation.is_sealed and are_in_place and self.are_covered(generation)

    # Reviews

    @property
    def needs_retry(self) -> bool:
        return bool(self._to_ping)

    @property
    def settled(self) -> bool:
        return not (self._to_review or self._stirred or self._has_news)

    def review(self, generation: NodeGeneration) -> None:
        """Have a generation's deployment reviewed before the node's turn ends."""
        if self._shares:
            self._to_review[generation.routes.deployment] = None

    def settle(self) -> tuple[list[Vertex], bool]:
        """Return the entries that are to be examined, and whether there is news for the leader."""
        self._review_all()
        stirred, has_news, self._has_news = list(self._stirred), self._has_news, False
        self._stirred.clear()
        return stirred, has_news

    def _review_all(self) -> None:
        while self._to_review:
            deployment, _ = self._to_review.popitem()
            self.offload.reclaim(deployment)
            self.account()
            shares = [each for _, each in sorted(self._shares.items())]
            shares = [each for each in shares if each.generation.routes.deployment == deployment]
            holders = [holder for share in shares for holder in share.holders]
            before = None
            while before != (before := [(holder.role, holder.stamp) for holder in holders]):
                for holder in holders:
                    holder.review()
            for holder in holders:
                holder.leave_lots_to(holders)
            for share in shares:
                self._act_on_review(share)

    def _act_on_review(self, share: _GenerationShare) -> None:
        for holder in share.holders:
            self._assign(holder)
            if holder.role is HolderRole.OVER and holder.switchover.is_aside:
                for end in holder.ends:  # The other would take it for stuck, and never ask for the vote.
                    end.mute()
            for end in (
                holder.sources if holder.role is not HolderRole.OVER and not holder.is_replaced else ()
            ):
                if end in holder.ends or not holder.has_base:
                    registers = [copy.id for copy in holder.copies if copy.id in end.copies]
                    self._transfers.fetch_if_needed(end, registers, may_subscribe=not holder.has_base)
        for end in share.ends:
            self._tell_far_end(share, end)
        standings = [(holder.standing, holder.stamp.generation) for holder in share.holders]
        news = self.progress(share.generation.number, Progress(Phase.INSTALLED)), standings
        self._has_news |= news != self._reported.get(share.generation.number)
        self._reported[share.generation.number] = news

    def _tell_far_end(self, share: _GenerationShare, end: End) -> None:
        holder, needs_a_base = _holder_at(share, end), any(map(_needs_a_base, _receivers(share, end)))
        end.tell(
            feeds=holder is not None and holder.is_running and holder.end_in_use is end,
            needs_nothing=not needs_a_base,
            pair=holder.pair if holder else None,
        )
        is_finished = self.may_close(end.vertex)
        if is_finished and end.vertex.is_open and not end.vertex.has_input:
            self._stirred[end.vertex] = None
        if end.is_broken and (needs_a_base or not is_finished or (holder and holder.asks)):
            self._to_ping[end] = None
        else:
            self._to_ping.pop(end, None)

    def _assign(self, holder: Holder) -> None:
        """Have a holder's entries hold their packets until they are examined, if their duty has changed."""
        holders_duty = holder.switchover.duty(holder.duty)
        for run in holder.runs:
            if run.is_aside != holder.switchover.is_aside:
                run.is_aside, self._stirred[run] = holder.switchover.is_aside, None
            duty = Duty.BUFFER if run.is_handed_on else holders_duty
            if run.is_open and run.duty is not duty:
                run.duty = duty
                self._traffic.holds.hold_again(run)
                self._stirred[run] = None
                if duty is Duty.PASS and holder.switchover.may_be_passed(run):
                    self.when_let_out(run, partial(self.note_passed, run))

    # Questions

    def may_close(self, vertex: Vertex) -> bool:
        """Say whether an entry that has no more input is of no more use to any register."""
        if not vertex.registers or (share := self._shares.get(vertex.generation.number)) is None:
            return True
        if isinstance(run := vertex.entry.action, Run):
            self.offload.reclaim(vertex.generation.routes.deployment)
            self.account()
            if vertex.generation.superseded:
                return vertex.gate not in self._traffic.busy_gates
            return run.is_resumed and not vertex.gated_packets  # Any other serves controllers too.
        end = next(end for end in share.ends if end.vertex is vertex)
        if holder := _holder_at(share, end):
            return holder.role is HolderRole.OVER
        is_hopeless = end.is_broken and vertex.generation.superseded
        return end.goes_back or is_hopeless or bool(end.peer and end.peer.needs_nothing)

    def progress(self, number: int, progress: Progress) -> Progress:
        """Add to a generation's progress what the leader is to know of its registers."""
        if (share := self._shares.get(number)) is None or not share.holders:
            return progress

        def registers(is_so: Callable[[Holder], bool]) -> frozenset[str]:
            return frozenset(copy.id for holder in share.holders if is_so(holder) for copy in holder.copies)

        copies = (copy for holder in share.holders for copy in holder.copies)
        return replace(
            progress,
            took_over=registers(lambda holder: holder.is_running and not holder.is_owner),
            lacking=registers(lambda holder: any(map(_lacks_its_cells, holder.runs))),
            stands_in=registers(lambda holder: holder.stands_in),
            confirmed=registers(lambda holder: all(c.synced_in >= number for c in holder.copies)),
            unlogged=registers(lambda holder: any(copy.is_unlogged for copy in holder.copies)),
            recovered={copy.id: copy.recovered_in for copy in copies if copy.recovered_in},
            is_catching_up=not share.generation.awake and any(map(_is_catching_up, share.holders)),
        )

    def holdings(self) -> dict[str, Holding]:
        return {
            copy.id: Holding(copy.stamp.generation, copy.standings, copy.votes)
            for copy in self._copies.by_id.values()
        }

    def may_write(self, register_id: str) -> bool:
        """Say whether packets of the committed generations could yet be run on a register's cells here."""
        holders = filter(None, (share.holder_of.get(register_id) for share in self._shares.values()))
        return any(run.is_open for holder in holders for run in holder.runs)

    def serving(self, register_id: str, generation: int) -> Holder | None:
        """Return the holder that would run a packet of this generation on a register here, now."""
        share = self._shares.get(generation)
        holder = share.holder_of.get(register_id) if share else None
        if holder and holder.is_running and any(run.is_open and run.duty is Duty.RUN for run in holder.runs):
            return holder
        return None

    def publish(
        self,
        register_id: str,
        generation: int,
        orders: Mapping[str, tuple[OrderId, ...]] = {},
        on_outcome: Callable[[bool], None] | None = None,
    ) -> None:
        """Pass on, as a packet's, what a controller has just read or written where a holder is `serving`."""
        self.offload.reclaim_register(register_id)
        self.account()
        if holder := self.serving(register_id, generation):
            holder.publish(orders, on_outcome)
        elif on_outcome:
            on_outcome(False)

    def reclaim(self, generation: NodeGeneration) -> None:
        """Take in all that the loop has done, the packets at the fast path's gates included."""
        self.offload.reclaim(generation.routes.deployment)
        self.account()

    def when_let_out(self, run: Vertex, then: Callable[[], None]) -> None:
        """Call `then` once all that an entry has run so far has left its gate, or has been dropped there."""
        self.reclaim(run.generation)
        if lots := run.gate and (run.gate.lots or run.gate.syncing):
            lots[-1].followers.append(then)
        else:
            then()

    def _holder_of(self, run: Vertex) -> Holder:
        return self._shares[run.generation.number].holder_of[run.registers[0].id]


def _lacks_its_cells(run: Vertex) -> bool:
    return run.is_open and run.duty is Duty.BUFFER and not run.was_vacated


def _holder_at(share: _GenerationShare, end: End) -> Holder | None:
    """Return the holder that an end joins to its partner. The end of a hand-over has no such holder."""
    return None if end.purpose is Purpose.HAND_OVER else share.holder_of[next(iter(end.copies))]


def _is_from_the_far_end(message: StreamMessage) -> bool:
    """Say whether a message proves that its stream is whole. An odd round's receipt may be the arbiter's."""
    return not (
        isinstance(message, Broken | Grant)
        or (isinstance(message, CellsReceipt) and message.stamp.is_unpaired)
    )


def _receivers(share: _GenerationShare, end: End) -> Iterator[Holder]:
    return (holder for holder in share.holders if end in holder.sources)


def _needs_a_base(holder: Holder) -> bool:
    return not (holder.has_base or holder.role is HolderRole.OVER)


def _is_catching_up(holder: Holder) -> bool:
    """Say whether a holder has yet to get cells that it will need, from an earlier holder in touch."""
    earlier = holder.generation.routes.earlier_holders
    is_new = any(copy.stamp <= RESTORED and earlier.get(copy.id) for copy in holder.copies)
    return any(end.is_fetching or (is_new and not (end.peer or end.is_broken)) for end in holder.sources)
