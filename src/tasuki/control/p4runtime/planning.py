"""Turns the updates of a Write into plans, and says whether the plans still hold.

A plan has positions, widths and cells, which mean something only in the version that it was made for. So it
is carried out only against a version for which `WritePlanner.confirm` has passed, with no wait in between.
Otherwise the updates are planned again, from their messages.

A message names things by their ids. If an edit gives one of those ids to something else while the Write is
under way, nobody can tell which of the two its sender meant, and the update is rejected.
"""

import contextlib
from collections.abc import Awaitable, Callable, Container, Hashable, Iterable, Set
from dataclasses import dataclass, replace

import msgspec
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.inspection.arrays import CounterWrite
from tasuki.control.inspection.baselines import Baseline
from tasuki.control.inspection.register_orders import RegisterRequest
from tasuki.control.p4runtime import framing
from tasuki.control.p4runtime.kinds import UpdatePlan, kind_of
from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.control.pacing import BulkPace
from tasuki.entries import MOST_UPDATES, TableEntry, Verb
from tasuki.entries.schema import TOO_MANY_KEYS
from tasuki.errors import OvertakenError
from tasuki.p4.limits import MAX_MATCH_WORDS
from tasuki.p4runtime import profiles
from tasuki.p4runtime.pipeline import PipelineInfo
from tasuki.p4runtime.renumbering import ids_in, renumbered_ids
from tasuki.p4runtime.values import invalid
from tasuki.rollout import Release
from tasuki.wire.p4runtime import calls
from tasuki.writes import WriteOutcome
from tasuki.writes.log import pack_codes, unpack_codes

_VERBS = {p4r.Update.INSERT: Verb.INSERT, p4r.Update.MODIFY: Verb.MODIFY, p4r.Update.DELETE: Verb.DELETE}
ATOMIC = (p4r.WriteRequest.ROLLBACK_ON_ERROR, p4r.WriteRequest.DATAPLANE_ATOMIC)
MOST_CALLS_IN_A_BATCH = 1 << 24
"""The most calls in a batch's one-shot groups, counting each member as often as its weight says."""
_HAS_ANOTHER_NUMBER = "That member has another number in the version that still serves."
_OVERTAKEN = "An edit has changed the program."
_MEANS_SOMETHING_ELSE = "An edit came in between, after which this update would mean something else."


class _Progress(msgspec.Struct, frozen=True, array_like=True):
    """What a repeat of a batch must know: the status of each update that was rejected, and some messages."""

    packed_statuses: bytes
    messages: dict[int, str]
    is_done: bool
    awaited_version: int = 0
    packed_cleared: bytes = b""
    baseline: Baseline | None = None


class WriteBatch:
    """The updates of one Write, by their position. Each is in `plans` until it is rejected."""

    def __init__(self, size: int, *, is_atomic: bool) -> None:
        self.plans: dict[int, UpdatePlan] = {}
        self.is_atomic = is_atomic
        self.awaited_version = 0
        """The paused version that has the batch's value sets. The batch is answered once it is live."""
        self.is_stored_as_done = False
        """Whether a receipt has its whole outcome, if it has an idempotency key."""
        self.baseline: Baseline | None = None
        """What the counters of its rows held before the rows were written, if that may be needed later."""
        self.replacing: set[int] = set()
        """The positions at which it inserts a row that it has deleted."""
        self.revision = 0
        """The revision that has its entries, once they are written."""
        self.of_registers: RegisterRequest | None = None
        """Names its orders to registers, once it has begun to write those."""
        self._size = size
        self._cleared: set[int] = set()
        self._deleted: set[Hashable] = set()
        self.errors: dict[int, GRPCError] = {}

    def reject(self, position: int, error: GRPCError) -> None:
        self.plans.pop(position, None)
        self.errors[position] = error

    def note_row(self, position: int, verb: Verb, row: TableEntry) -> None:
        if verb is Verb.DELETE:
            self._deleted.add((row.table, row.match, row.priority))
        elif verb is Verb.INSERT and self._deleted and (row.table, row.match, row.priority) in self._deleted:
            self.replacing.add(position)

    def note_cleared(self, position: int) -> None:
        """Note that a new row's counter is clear ahead of the row. No repeat may clear it again."""
        self._cleared.add(position)
        if plan := self.plans.get(position):
            self.plans[position] = replace(plan, counter=None)

    @property
    def has_checks_or_registers(self) -> bool:
        """Whether some are left for after its entries are written."""
        return any(plan.after or plan.register for plan in self.plans.values())

    @property
    def arrays(self) -> list[str]:
        """The counters and registers that it sets, in the order in which they are locked."""
        writes = (each for plan in self.plans.values() for each in (plan.counter, plan.register))
        return sorted({write.name for write in writes if write})

    @property
    def replaced_counts(self) -> list[CounterWrite]:
        """The counts of its rows that replace others."""
        plans = filter(None, map(self.plans.get, self.replacing))
        return [plan.counter for plan in plans if plan.counter]

    @property
    def gives_cells_values(self) -> bool:
        """Whether it does more to counters and registers than have its new entries count from 0."""
        for plan in self.plans.values():
            is_new = plan.update is not None and plan.update.verb is Verb.INSERT
            if plan.register or (plan.counter and (any(plan.counter.count) or not is_new)):
                return True
        return bool(self.replaced_counts)

    @property
    def sets_cells_in_steps(self) -> bool:
        """Whether a leader could die with only some of its cells set. Counters take one step together."""
        writes = [plan.register for plan in self.plans.values() if plan.register]
        is_one_cell = len(writes) == 1 and len(writes[0].cells or ()) == 1
        return bool(writes) and (not is_one_cell or any(plan.counter for plan in self.plans.values()))

    def progress(self, *, is_done: bool) -> bytes:
        """Encode the batch's progress.

        Only the first few errors keep their messages, since a response shows no more.
        """
        statuses = {position: error.status.value for position, error in self.errors.items()}
        explained = sorted(self.errors)[: calls.MOST_EXPLAINED_ERRORS]
        messages = {position: calls.shortened(self.errors[position].message) for position in explained}
        cleared = pack_codes(dict.fromkeys(self._cleared, 1))
        baseline = None if is_done else self.baseline
        progress = _Progress(pack_codes(statuses), messages, is_done, self.awaited_version, cleared, baseline)
        return msgspec.msgpack.encode(progress)

    def follow(self, written: WriteOutcome) -> bool:
        """Reject what a write of this batch has rejected, now or earlier. Say whether the batch is done."""
        progress = msgspec.msgpack.decode(written.progress, type=_Progress) if written.progress else None
        self.revision = written.revision
        if progress:
            self.awaited_version, self.baseline = progress.awaited_version, progress.baseline
            for position in unpack_codes(progress.packed_cleared):
                self.note_cleared(position)
            for position, status in unpack_codes(progress.packed_statuses).items():
                self.reject(position, GRPCError(Status(status), progress.messages.get(position, "")))
        for position, rejection in written.rejections.items():
            self.reject(position, GRPCError(Status(rejection.code.value), rejection.message))
        self.is_stored_as_done = bool(progress and progress.is_done)
        return self.is_stored_as_done

    @property
    def has_failed(self) -> bool:
        """Whether it is all or nothing, and some part of it is rejected."""
        return self.is_atomic and bool(self.errors)

    def report(self) -> None:
        if self.errors:
            others = GRPCError(Status.ABORTED, "") if self.is_atomic else None
            raise calls.batch_error(self.errors.get(position, others) for position in range(self._size))


@dataclass(frozen=True, slots=True)
class Basis:
    """The release that plans are made for, and its pipeline."""

    release: Release
    pipeline: PipelineInfo

    @classmethod
    async def latest(cls, switch: TenantSwitch) -> "Basis":
        release = switch.leader.state.target(switch.deployment)
        return cls(release, (await switch.config(release.version)).pipeline)


class WritePlanner:
    """Plans one Write. `basis` is at first the latest version when the Write came."""

    def __init__(
        self,
        switch: TenantSwitch,
        request: p4r.WriteRequest,
        updates: framing.Parts[p4r.Update],
        basis: Basis,
    ) -> None:
        self.switch, self.request, self.updates, self.basis = switch, request, updates, basis
        self.is_atomic = request.atomicity in ATOMIC
        self._first_pipeline = basis.pipeline

    async def confirm(self, release: Release) -> None:
        """Raise `OvertakenError` unless the same plans would be made for this release."""
        if release is self.basis.release:
            return
        pipeline = (await self.switch.config(release.version)).pipeline
        has_other_cells = release.build.counter_epoch != self.basis.release.build.counter_epoch
        if has_other_cells or pipeline != self.basis.pipeline:
            raise OvertakenError(_OVERTAKEN)
        self.basis = Basis(release, pipeline)

    async def confirm_latest(self) -> None:
        await self.confirm(self.switch.leader.state.target(self.switch.deployment))

    async def confirm_value_sets(self, batch: WriteBatch) -> None:
        """As `confirm_latest`, for a batch's value sets alone. An edit of anything else does not matter."""
        try:
            await self.confirm_latest()
        except OvertakenError:
            planned = {at: plan.settings for at, plan in batch.plans.items() if plan.sets_value_set}
            renewed = await self._plan_each(lambda position, _: position in planned)
            if {at: plan.settings for at, plan in renewed.plans.items()} != planned:
                raise

    async def confirm_tables(self, ids: Iterable[int], release: Release) -> None:
        """As `confirm`, for a batch that has only rows of these tables, with no strings or counters."""
        old, new = self.basis.pipeline, (await self.switch.config(release.version)).pipeline
        if new.strings or any(new.tables.get(each) != old.tables[each] for each in ids):
            raise OvertakenError(_OVERTAKEN)

    async def plan(self, done: Container[int] = ()) -> WriteBatch:
        """Plan for the latest version. The updates at the positions that are `done` have nothing to do."""
        if not self.is_atomic and self.request.atomicity != self.request.CONTINUE_ON_ERROR:
            raise invalid("The request's atomicity is none that P4Runtime has.")
        batch = await self._plan_each(lambda position, _: position not in done)
        plans = batch.plans.values() if self.is_atomic else ()
        if len(self.updates) > 1 and any(plan.sets_value_set for plan in plans):
            raise GRPCError(
                Status.UNIMPLEMENTED, "An atomic batch that sets a value set can do nothing else."
            )
        if any(plan.update is None and plan.settings is None and plan != UpdatePlan() for plan in plans):
            raise GRPCError(Status.UNIMPLEMENTED, "Counters and registers cannot be set in an atomic batch.")
        return batch

    async def plan_cells(self) -> WriteBatch:
        """Plan what is left of a batch whose entries an earlier try has written, perhaps before an edit."""
        batch = await self._plan_each(lambda _, update: _may_set_cells(update))
        for position, update in enumerate(self.updates) if batch.errors else ():
            if (
                update.entity.HasField("table_entry")
                and not update.entity.table_entry.counter_data.ByteSize()
            ):
                batch.errors.pop(position, None)  # Its outcome is that of its row, which the receipt has.
        batch.plans = {
            position: UpdatePlan(after=plan.after, counter=plan.counter, register=plan.register)
            for position, plan in batch.plans.items()
        }
        return batch

    async def finish(self, batch: WriteBatch, step: Callable[[], Awaitable[None]]) -> None:
        """Take a step that follows a batch's entries. Whenever it is overtaken, renew its plans and go on."""
        while True:
            with contextlib.suppress(OvertakenError):
                return await step()
            await self._renew(batch, {at for at, plan in batch.plans.items() if plan.after or plan.register})

    async def _renew(self, batch: WriteBatch, positions: Set[int]) -> None:
        renewed = await self._plan_each(lambda position, _: position in positions)
        for position in positions:
            plan = renewed.plans.get(position)
            if plan and plan.counter == batch.plans[position].counter:  # Only that cell's count was read.
                batch.plans[position] = plan
            else:
                aborted = GRPCError(Status.ABORTED, _MEANS_SOMETHING_ELSE)
                batch.reject(position, renewed.errors.get(position, aborted))

    async def _plan_each(self, is_wanted: Callable[[int, p4r.Update], bool]) -> WriteBatch:
        self.basis = await Basis.latest(self.switch)
        pipeline, serving = self.basis.pipeline, self.switch.serving
        has_same_cells = serving and serving.build.counter_epoch == self.basis.release.build.counter_epoch
        moved = self.switch.disputed_cells(self.basis.release.version) if has_same_cells else set()
        translator, renumbered = (
            self.switch.translator(pipeline),
            renumbered_ids(self._first_pipeline, pipeline),
        )
        batch, pace = WriteBatch(len(self.updates), is_atomic=self.is_atomic), BulkPace()
        service = self.basis.release.chain.service
        ports = {each.port for each in (*service.host_ports, service.cpu_port) if each}
        call_count = match_words = update_count = 0
        one_shots: dict[int, bool] = {}
        for position, update in enumerate(self.updates):
            await pace.step()
            if not is_wanted(position, update):
                continue
            try:
                kind, message = kind_of(update.entity)
                if update.type not in _VERBS:
                    raise invalid("An update is an INSERT, a MODIFY or a DELETE.")
                is_a_delete = update.type == p4r.Update.DELETE
                if is_a_delete:
                    _leave_only_the_key(message)
                if renumbered and not renumbered.isdisjoint(ids_in(message)):
                    raise GRPCError(Status.ABORTED, _MEANS_SOMETHING_ELSE)
                translator.to_numbers(message, Status.NOT_FOUND if is_a_delete else Status.RESOURCE_EXHAUSTED)
                match_words += _match_words(pipeline, message)
                plan = kind.plan(pipeline, _VERBS[update.type], message)
                if pipeline.profiles and not is_a_delete:
                    profiles.require_watch_ports(message, ports, has_string_ports=pipeline.has_string_ports)
                if update.type == p4r.Update.INSERT and pipeline.profiles:
                    _note_style(pipeline, message, one_shots)
                if plan.register and (plan.register.name, plan.register.value) in moved:
                    raise GRPCError(Status.FAILED_PRECONDITION, _HAS_ANOTHER_NUMBER)
                batch.plans[position] = plan
                update_count += 1 + len(plan.alike)
                if plan.update and isinstance(plan.update.entity, TableEntry):
                    call_count += len(plan.update.entity.calls)
                    batch.note_row(position, plan.update.verb, plan.update.entity)
            except GRPCError as error:
                batch.reject(position, GRPCError(error.status, calls.shortened(error.message)))
            if call_count > MOST_CALLS_IN_A_BATCH:
                most = f"The weights in a batch may add up to {MOST_CALLS_IN_A_BATCH}."
                raise GRPCError(Status.RESOURCE_EXHAUSTED, most)
            if update_count > MOST_UPDATES:
                most = f"A batch may have {MOST_UPDATES} updates, counting each cell of a meter that it sets."
                raise GRPCError(Status.RESOURCE_EXHAUSTED, most)
            if match_words > MAX_MATCH_WORDS:
                raise GRPCError(Status.RESOURCE_EXHAUSTED, TOO_MANY_KEYS)
        return batch


def _leave_only_the_key(message: object) -> None:
    """Clear what a DELETE must ignore, and would otherwise be checked."""
    if isinstance(message, p4r.TableEntry | p4r.ActionProfileMember):
        message.ClearField("action")
    elif isinstance(message, p4r.PacketReplicationEngineEntry) and (kind := message.WhichOneof("type")):
        entry = getattr(message, kind)
        for part in entry.DESCRIPTOR.fields[1:]:
            entry.ClearField(part.name)


def _note_style(pipeline: PipelineInfo, message: object, one_shots: dict[int, bool]) -> None:
    """A batch's first member or one-shot group decides how its others may program that selector.

    A group with members decides nothing, since it fails without them.
    """
    if isinstance(message, p4r.ActionProfileGroup) and message.members:
        return
    if isinstance(message, p4r.ActionProfileMember | p4r.ActionProfileGroup):
        profile, is_one_shot = message.action_profile_id, False
    elif isinstance(message, p4r.TableEntry) and message.action.HasField("action_profile_action_set"):
        profile, is_one_shot = pipeline.tables[message.table_id].profile_id, True
    else:
        return
    if one_shots.setdefault(profile, is_one_shot) != is_one_shot:
        raise profiles.mixed_styles(pipeline.profiles[profile])


def _may_set_cells(update: p4r.Update) -> bool:
    kind = update.entity.WhichOneof("entity")
    return kind in ("table_entry", "direct_counter_entry", "counter_entry", "register_entry")


def _match_words(pipeline: PipelineInfo, message: object) -> int:
    """Count the words of the match that an entity has, if it is a row or names one."""
    entry = getattr(message, "table_entry", message)
    table = pipeline.tables.get(entry.table_id) if isinstance(entry, p4r.TableEntry) else None
    return table.signature.match_words if table else 0
