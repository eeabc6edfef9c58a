"""The leader's writes as one state machine, beside the reconciler and never waiting for it.

It does no I/O and has no clock. `control/tenants/writing.py` drives it with a store and sockets, and the
simulator with neither. Call its methods as things happen, and then `advance`.

One `SaveWrites` is under way at a time, and includes every tenant's writes since the previous save. No switch
and no client hears of a write before its save has returned. Even a rejection waits for a save, since it may
depend on a write that is still on its way, or come from a leader that has been deposed.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import islice

from tasuki.errors import NotFoundError, UnavailableError
from tasuki.forwarding.feeds import Fed, Feed, FeedRecord
from tasuki.rollout import Generation, Observed, Situation, Stage, buffers_begun_packets
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.writes import log
from tasuki.writes.deployment import DeploymentWrites, StoreChanges
from tasuki.writes.history import MOST_HISTORY_BYTES, Histories, needs_no_history
from tasuki.writes.log import WriteLog
from tasuki.writes.requests import Repeatable, WriteOutcome
from tasuki.writes.saved_logs import ledger_values
from tasuki.writes.sharded import ShardedLog
from tasuki.writes.spent import KeysOfTheDeleted, name_of

LONGEST_WAIT_S = 30.0
_LOOK_EVERY_S = 0.2
"""How often the deployments in use are checked for retries, garbage and compaction."""
_UNUSED_IN_A_LOOK = 8
"""Each look also takes this many of all deployments in turn, so that an oversight costs only time."""
_AGE_MARGIN_S = 3.0
"""A repeat's age is rounded, and does not count its way here."""
HISTORY_S = 30.0
"""For how long old rows are kept for packets on their way. A leader keeps packets with no route for 20 s."""


@dataclass(frozen=True, slots=True)
class SaveWrites:
    """Store these changes atomically, and call `saved`.

    With no changes, confirm that the term is not over.
    """

    changes: StoreChanges


@dataclass(frozen=True, slots=True)
class SendFeed:
    """Send a feed, which may be lost. Pass any answer to `hear`."""

    node: str
    feed: Feed


@dataclass(frozen=True, slots=True)
class AnswerWaiter:
    """Answer a waiter: its revision is live at every port except any `unreachable_ports`."""

    ticket: int
    error: Exception | None = None
    unreachable_ports: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class Compact:
    """Give `log.compact` of the records to `compacted`, or None if that fails."""

    deployment: str
    log: WriteLog
    floor: int
    records: list[FeedRecord]
    lineage: int | None = None
    """None for a log by shard, which is no record of writes."""


@dataclass(frozen=True, slots=True)
class Divide:
    """Give the log its base if it has none yet.

    Then pass the result of `log.divide(through)` to `divided`.
    """

    deployment: str
    log: ShardedLog
    through: int


@dataclass(frozen=True, slots=True)
class CaughtUp:
    """A generation is no longer `lagging`, so the planner should look again."""


Output = SaveWrites | SendFeed | AnswerWaiter | Compact | Divide | CaughtUp


@dataclass(frozen=True, slots=True)
class _Waiter:
    ticket: int
    deployment: str
    live: int
    """The revision that must be live."""
    since_s: float
    where_reachable: bool


class Writer:
    """One leader's term. `stored` is the store's ledger, which `is_behind` if a switch has more writes."""

    def __init__(
        self,
        stored: Mapping[str, bytes],
        situation: Situation,
        *,
        history_s: float = HISTORY_S,
        most_history_bytes: int = MOST_HISTORY_BYTES,
    ) -> None:
        self._keys_in_use: Counter[str] = Counter()
        self._in_use_since_s: dict[str, float] = {}
        self._deployments = {
            name: DeploymentWrites(name, each, self._keys_in_use) for name, each in log.load(stored).items()
        }
        self._expected: dict[str, log.StoredWrites] = {}
        """The writes of the deployments that are being brought back, and are not acknowledged yet."""
        self.is_behind = False
        self._history_s = history_s
        self._situation = situation
        self._unsaved: list[_Waiter] = []
        self._saving: tuple[list[_Waiter], list[DeploymentWrites]] | None = None
        self._not_live: defaultdict[str, list[_Waiter]] = defaultdict(list)
        self._to_save: dict[str, None] = {}
        self._to_feed: dict[str, None] = {}
        self._failing: set[str] = set()
        self._to_delete: StoreChanges = {}
        self._deleted: deque[tuple[float, DeploymentWrites]] = deque()
        """The receipts of deleted deployments, each with its time of deletion.

        They are kept as long as other receipts.
        """
        self._keys_of_the_deleted = KeysOfTheDeleted()
        self._owners: dict[int, DeploymentWrites] = {}
        self._plans: Mapping[str, ReleasePlan] = {}
        self._changing: dict[str, None] = {}
        """The deployments with a pending or a superseded generation, or one that rides out an outage."""
        self._seen = Observed()
        self._in_use = dict.fromkeys(self._deployments)
        """The deployments that have not been found at rest since anything last happened to them."""
        self._in_turn: list[str] = []
        self._may_lag: set[str] = set()
        self._looked_s = -math.inf
        self._compactions: dict[str, Compact] = {}
        """One at most for each deployment, in the order in which they run. The first is under way."""
        self._histories = Histories(most_history_bytes)
        self._outputs: list[Output] = []
        self.follow(situation)

    def deployment(self, deployment: str) -> DeploymentWrites:
        if deployment not in self._deployments:
            raise NotFoundError("The deployment is deleted.")
        self._in_use[deployment] = None
        return self._deployments[deployment]

    @property
    def lagging(self) -> frozenset[int]:
        """The pending generations that must not be committed yet, and those with a host that must stay out.

        A generation can enter this set only when it is created, when one of its hosts is granted, or when its
        log gets its first write.
        """
        lagging = {
            name: self._deployments[name].feeding.lagging for name in self._may_lag & self._changing.keys()
        }
        self._may_lag = {name for name, numbers in lagging.items() if numbers}
        return frozenset[int]().union(*lagging.values())

    @property
    def failing(self) -> frozenset[str]:
        """The deployments with a write that one of their switches cannot apply."""
        self._failing = {name for name in self._failing & self._deployments.keys() if self._is_failing(name)}
        return frozenset(self._failing)

    @property
    def outlived(self) -> frozenset[int]:
        """The generations to replace, so that switches can forget a large history.

        A failure goes first, unless it is only a silent rack, which may stay so for ever.
        """
        situation = self._situation

        def must_wait(generation: Generation | None) -> bool:
            if generation is None or not generation.invited:
                return True
            return buffers_begun_packets(situation, situation.state.generations_of(generation.deployment))

        wanted = self._histories.to_replace()
        troubled = wanted & situation.observed.troubled
        return wanted.difference(
            each for each in troubled if must_wait(situation.state.generations.get(each))
        )

    def has_full_history(self, deployment: str) -> bool:
        """Say whether a deployment's next write must wait until its tenant's switches have forgotten rows."""
        return self._histories.is_full(self._owner_of(deployment))

    def _owner_of(self, deployment: str) -> str:
        known = self._situation.state.deployments.get(deployment)
        return (known and known.tenant) or deployment

    def _is_failing(self, deployment: str) -> bool:
        return self._deployments[deployment].feeding.is_failing

    def awaits_a_host(self, deployment: str) -> bool:
        """Say whether it is too early in the term to know that the store has all of a deployment's writes."""
        return self.deployment(deployment).feeding.awaits_an_inherited_host(self._situation)

    @contextmanager
    def keeping_receipt(self, key: str) -> Iterator[None]:
        """Forget no receipt of this key, however long its request waits for a turn."""
        self._keys_in_use[key] += 1
        self._in_use_since_s.setdefault(key, self._situation.now_s)
        try:
            yield
        finally:
            self._keys_in_use[key] -= 1
            if not self._keys_in_use[key]:
                del self._keys_in_use[key], self._in_use_since_s[key]

    def answer_of_a_predecessor(self, deployment: str, repeatable: Repeatable) -> WriteOutcome | None:
        """Find what a request wrote to a deleted deployment of the same name."""
        name = name_of(deployment)
        for writes in (*self._deployments.values(), *(each for _, each in self._deleted)):
            if name_of(writes.id) == name and (earlier := writes.earlier_answer(repeatable)):
                return replace(earlier, is_a_predecessors=True)
        return None

    def may_have_forgotten(self, deployment: str, key: str, age_s: float) -> bool:
        """Say whether the receipt of a write that was first sent `age_s` ago may be gone.

        The time that it has waited here does not count, since `keeping_receipt` has held the receipt.
        """
        name = name_of(deployment)
        namesakes = (self.deployment(deployment), *(w for _, w in self._deleted if name_of(w.id) == name))
        if any(key in each.spent for each in namesakes) or self._keys_of_the_deleted.have(name, key):
            return True
        waited_s = self._situation.now_s - self._in_use_since_s.get(key, self._situation.now_s)
        if not age_s or age_s - waited_s + _AGE_MARGIN_S <= self._history_s:
            return False
        sent_s, versions = self._situation.now_s - age_s - _AGE_MARGIN_S, self._situation.state.versions
        known_s = (each.acknowledged_s for each in versions.values() if each.deployment == deployment)
        # The write may have gone to an earlier deployment of the same name.
        is_newer = min(known_s, default=math.inf) > sent_s
        return is_newer or self.deployment(deployment).forgotten_s > sent_s + self._history_s

    # Events

    def expect(self, deployment: str, stored: log.StoredWrites) -> dict[str, bytes]:
        """Have a deployment begin with these writes. Return what must be stored before it is acknowledged.

        A later leader deletes the writes of any deployment that it does not know.
        """
        self._expected[deployment] = stored
        return ledger_values(deployment, stored)

    def stop_expecting(self, deployment: str) -> None:
        """Delete an expected deployment's writes, unless it has been acknowledged."""
        if stored := self._expected.pop(deployment, None):
            self._to_delete.update(dict.fromkeys(ledger_values(deployment, stored)))

    def follow(self, situation: Situation) -> None:
        """Take in the state and the reports. Call it before any node hears of that state, and often."""
        self._situation, state = situation, situation.state
        changed = self._follow_plans(situation)
        while self._deleted and abs(situation.now_s - self._deleted[0][0]) > self._history_s:
            _, gone = self._deleted.popleft()
            if gone.has_a_receipt_in_use:
                self._deleted.append((situation.now_s, gone))
            else:
                self._to_delete.update(gone.forget_receipts())
                for each, number in self._keys_of_the_deleted.add(gone.id, gone.spent):
                    self._to_delete[log.spent_key(each, number)] = None
        for name in dict.fromkeys((*self._to_look_at(situation, changed), *self._histories.large)):
            writes, generations = self._deployments[name], state.generations.by_deployment.get(name, [])
            if len(generations) > 1 or writes.feeding.awaits_ended_routes:  # Only then do the reports matter.
                writes.follow(situation, state.deployments[name], generations)
                self._may_lag.add(name)
            writes.forget_old_notes(situation.now_s)
            if writes.has_garbage:
                self._to_save[name] = None
            unneeded = self._unneeded(writes, generations) if writes.revision else 0
            if writes.revision and buffers_begun_packets(situation, generations):
                # Buffered packets may need any of the old rows, however long they wait.
                writes.live_since.clear()
            elif writes.revision:
                # Routes that lack room would wait for ever for the old rows that they keep from being freed.
                is_waiting = writes.feeding.may_lack_room and state.pending(name) is not None
                racks = situation.fabric.endpoints.keys()
                is_settled = all(needs_no_history(each, racks) for each in generations[: -1 - is_waiting])
                self._consider_compacting(writes, unneeded, is_settled=is_settled)
            if not writes.feeding.is_idle or name in self._not_live:
                self._to_feed[name] = None
            if name in self._to_feed or len(generations) > 1 or not writes.is_at_rest:
                self._in_use[name] = None
            else:
                self._in_use.pop(name, None)

    def _to_look_at(self, situation: Situation, changed: list[str]) -> Iterable[str]:
        """Name the deployments that a change or a report may concern, and now and then all in use."""
        seen, observed = self._seen, situation.observed
        self._seen = observed
        if not 0 <= situation.now_s - self._looked_s < _LOOK_EVERY_S:
            self._looked_s, waiting_turns = situation.now_s, self._in_turn or list(self._deployments)
            in_turn, self._in_turn = waiting_turns[:_UNUSED_IN_A_LOOK], waiting_turns[_UNUSED_IN_A_LOOK:]
            return filter(
                self._deployments.__contains__, (*changed, *self._in_use, *self._not_live, *in_turn)
            )
        if seen.news == observed.news:
            return changed
        waiting = filter(self._deployments.__contains__, self._not_live)
        if seen.mishaps != observed.mishaps:
            return dict.fromkeys((*changed, *self._changing, *waiting))
        moved = (self._owners.get(number) for number in differences(seen.moved_on, observed.moved_on))
        changing = (writes.id for writes in moved if writes and writes.id in self._changing)
        return dict.fromkeys((*changed, *changing, *waiting))

    def _follow_plans(self, situation: Situation) -> list[str]:
        """Take in each deployment's releases and generations. Returns the deployments whose have changed."""
        earlier, self._plans, changed = self._plans, plans_of(situation.state), []
        for name in self._deployments.keys() - self._plans.keys() if earlier is not self._plans else ():
            gone, changes = self._deployments.pop(name).without_entries()
            self._in_use.pop(name, None)
            self._histories.forget(name, math.inf)
            self._to_delete.update(changes)
            self._deleted.append((situation.now_s, gone))
            self._to_feed[name] = None
        for name, plan in sorted(differences(earlier, self._plans).items()):
            self._changing.pop(name, None)
            for generation in earlier[name].generations if name in earlier else ():
                self._owners.pop(generation.number, None)
            if plan is None:
                continue
            if name not in self._deployments:
                stored = self._expected.pop(name, None) or log.StoredWrites()
                self._deployments[name] = DeploymentWrites(name, stored, self._keys_in_use)
            writes = self._deployments[name]
            if plan != earlier.get(name):
                writes.follow(situation, plan.deployment, list(plan.generations))
                changed.append(name)
            self._may_lag.add(name)
            self._owners.update((generation.number, writes) for generation in plan.generations)
            if [generation.stage for generation in plan.generations] != [Stage.COMMITTED] or plan.generations[
                0
            ].ride:
                self._changing[name] = None
        return changed

    def wait(self, ticket: int, deployment: str, *, live: int, where_reachable: bool = False) -> None:
        """Have a ticket answered once all that is decided by now is durable, and revision `live` is live.

        With `where_reachable`, the answer does not wait for ports that are cut off, and names them.
        """
        self._unsaved.append(_Waiter(ticket, deployment, live, self._situation.now_s, where_reachable))
        self._to_save[deployment] = None
        if (writes := self._deployments.get(deployment)) and writes.written_bytes > writes.noted_bytes:
            size_bytes, writes.noted_bytes = writes.written_bytes - writes.noted_bytes, writes.written_bytes
            self._histories.note(deployment, self._owner_of(deployment), writes.revision, size_bytes)

    def saved(self) -> None:
        if self._saving is None:
            raise RuntimeError("No save is under way.")
        (waiters, deployments), self._saving = self._saving, None
        for writes in deployments:
            writes.finish_save()
            self._may_lag.add(writes.id)
            self._to_feed[writes.id] = None
        for waiter in waiters:
            self._not_live[waiter.deployment].append(waiter)
            self._to_feed[waiter.deployment] = None

    def hear(self, node: str, fed: Fed) -> None:
        if writes := self._owners.get(fed.generation):
            writes.feeding.hear(node, fed)
            if fed.has_failed:
                self._failing.add(writes.id)
            self.is_behind |= writes.feeding.is_ahead
            self._to_feed[writes.id] = None

    def compacted(self, records: list[FeedRecord] | None) -> None:
        """The result is thrown away if a new host has begun to read the old records meanwhile."""
        job = self._compactions.pop(next(iter(self._compactions)))
        self._outputs += islice(self._compactions.values(), 1)
        if (writes := self._deployments.get(job.deployment)) is None:
            return
        if records is None or not writes.feeding.has_reached(job.floor):
            writes.feeding.wanted_floor = 0  # It is tried again with the next floor.
            return
        writes.feeding.note_compacted()
        if isinstance(job.log, ShardedLog):
            job.log.replace(job.floor, records)
            self._to_feed[writes.id] = None
        for lineage in [lineage for lineage, each in writes.logs.items() if each is job.log]:
            writes.replace_records(lineage, job.floor, records)
            self._to_save[writes.id] = None

    def divided(self, job: Divide, records: list[FeedRecord]) -> None:
        job.log.is_dividing = False
        if writes := self._deployments.get(job.deployment):
            writes.feeding.note_divided(job.log, records, job.through)
            self._to_feed[writes.id] = None

    # Outputs

    def advance(self, now_s: float) -> list[Output]:
        """Return what is to be done now."""
        now_s = max(now_s, self._situation.now_s)  # Waiters are dated by a clock that is never set back.
        to_feed, self._to_feed = self._to_feed, {}
        for name in to_feed:
            if writes := self._deployments.get(name):
                self._in_use[name] = None
                self._feed(writes, now_s)
            self._answer(name, writes, now_s)
        if self._saving is None and (self._to_save or self._to_delete):
            self._begin_save()
        outputs, self._outputs = self._outputs, []
        return outputs

    def _feed(self, writes: DeploymentWrites, now_s: float) -> None:
        for each in writes.feeding.sharded_logs:
            if each.end < writes.feeding.revision and not (each.is_empty or each.is_dividing):
                each.is_dividing = True
                self._outputs.append(Divide(writes.id, each, writes.feeding.revision))
        lagging = writes.feeding.lagging
        self._outputs += [SendFeed(node, feed) for node, feed in writes.feeding.feeds(self._situation, now_s)]
        if writes.feeding.suspects.are_held_back:
            self._failing.add(writes.id)
        if lagging and lagging != writes.feeding.lagging:
            self._outputs.append(CaughtUp())

    def _answer(self, name: str, writes: DeploymentWrites | None, now_s: float) -> None:
        live = reachable = 0
        if writes and not writes.feeding.is_ahead:
            live = writes.feeding.live
            reachable = writes.feeding.reachable if writes.feeding.unreachable_ports else live
        for waiter in self._not_live.pop(name, ()):
            if writes is None:
                self._outputs.append(AnswerWaiter(waiter.ticket, NotFoundError("The deployment is deleted.")))
            elif waiter.live <= live:
                self._outputs.append(AnswerWaiter(waiter.ticket))
            elif waiter.where_reachable and waiter.live <= reachable:
                self._outputs.append(AnswerWaiter(waiter.ticket, None, writes.feeding.unreachable_ports))
            elif abs(now_s - waiter.since_s) > LONGEST_WAIT_S:
                error = UnavailableError("The write is durable, but has not yet reached all its switches.")
                self._outputs.append(AnswerWaiter(waiter.ticket, error))
            else:
                self._not_live[name].append(waiter)

    def _begin_save(self) -> None:
        changes, self._to_delete = self._to_delete, {}
        deployments = [self._deployments[name] for name in self._to_save if name in self._deployments]
        for writes in deployments:
            writes.forgotten_s = min(writes.forgotten_s, self._situation.now_s)
            changes.update(writes.begin_save())
        self._saving, self._unsaved, self._to_save = (self._unsaved, deployments), [], {}
        self._outputs.append(SaveWrites(changes))

    # Compacting

    def _unneeded(self, writes: DeploymentWrites, generations: list[Generation]) -> int:
        """Return a revision that no packet is below, or 0."""
        live = writes.feeding.live
        lacks_room = writes.feeding.may_lack_room and _due_for_compacting(writes, live) is not None
        racks = self._situation.fabric.endpoints.keys()
        return self._histories.follow(writes.id, generations, live, racks, lacks_room=lacks_room)

    def _consider_compacting(self, writes: DeploymentWrites, unneeded: int, *, is_settled: bool) -> None:
        """Compact what has been live for long, or is known to be `unneeded`, once every host is past it.

        While an older generation is closing, its packets may have any older stamp, so the wait starts anew.
        Safety rests on neither: a switch drops a packet that is older than its floor.
        """
        now_s, samples, feeding = self._situation.now_s, writes.live_since, writes.feeding
        if not samples or abs(now_s - samples[-1][0]) >= self._history_s / 3:
            samples.append((now_s, feeding.oldest_stamp))
        if writes.id in self._compactions or not is_settled:
            return
        floor = unneeded if unneeded > feeding.wanted_floor else None
        while samples and not now_s - self._history_s < samples[0][0] <= now_s:
            floor = max(samples.popleft()[1], unneeded, feeding.wanted_floor)
        if floor is None and not feeding.wanted_floor:
            return
        if floor is not None and _due_for_compacting(writes, floor) is not None:
            feeding.wanted_floor, feeding.is_idle = floor, False
        elif floor is not None:
            self._histories.forget(writes.id, floor)
        if feeding.wanted_floor and feeding.has_reached(feeding.wanted_floor):
            floor = feeding.wanted_floor
            if (due := _due_for_compacting(writes, floor)) is None:
                feeding.wanted_floor = 0
                self._histories.forget(writes.id, floor)
                return
            lineage = next((number for number, each in writes.logs.items() if each is due), None)
            self._compactions[writes.id] = job = Compact(writes.id, due, floor, due.through(floor), lineage)
            if len(self._compactions) == 1:
                self._outputs.append(job)


def _due_for_compacting(writes: DeploymentWrites, floor: int) -> WriteLog | None:
    """The log that has waited longest goes first, or one busy log would take every turn."""
    logs = sorted([*writes.feeding.sharded_logs, *writes.logs.values()], key=lambda each: each.floor)
    lacks_room = writes.feeding.may_lack_room
    return next((each for each in logs if each.is_worth_compacting(floor, lacks_room=lacks_room)), None)
