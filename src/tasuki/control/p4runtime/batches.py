"""P4Runtime's Write and Read calls. Each call is a batch, whose parts succeed or fail one by one.

A batch's changes to entries form one write, so a packet sees all of them or none, whatever atomicity the
batch asks for. Updates that need an edit of the program are applied before that write. Counters and registers
are set after it, since the specification allows a batch to be reordered. Batches that set cells are
serialised, so two overlapping batches have the effect of one after the other.

A batch with an idempotency key takes effect once. The receipt for its entries also lists the updates that
were rejected earlier. A batch that then sets counters or registers stores its whole outcome afterwards.
"""

import contextlib
import secrets
from collections import deque
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import replace

import msgspec
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, p4
from tasuki.control.inspection import arrays, registers
from tasuki.control.p4runtime import configs, framing, numbering
from tasuki.control.p4runtime.kinds import Plan, Reader, kind_of
from tasuki.control.p4runtime.switch import Switch
from tasuki.control.pacing import BulkPace, Pace
from tasuki.entries import TableEntry, Verb, View
from tasuki.entries.runs import MOST_ROWS_IN_A_RUN, Run, is_within_limits, read_updates
from tasuki.entries.schema import TOO_MANY_KEYS
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.forwarding.epochs import of_epoch
from tasuki.p4.limits import MAX_MATCH_WORDS
from tasuki.p4runtime.pipeline import Pipeline
from tasuki.p4runtime.runs import table_forms
from tasuki.p4runtime.strings import Translator, UnknownStringError
from tasuki.p4runtime.values import invalid
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call
from tasuki.writes import Repeatable, Write, Written
from tasuki.writes.log import pack_codes, unpack_codes

_VERBS = {p4r.Update.INSERT: Verb.INSERT, p4r.Update.MODIFY: Verb.MODIFY, p4r.Update.DELETE: Verb.DELETE}
_ATOMIC = (p4r.WriteRequest.ROLLBACK_ON_ERROR, p4r.WriteRequest.DATAPLANE_ATOMIC)
MOST_CALLS_IN_A_BATCH = 1 << 24
"""The most calls in a batch's one-shot groups, counting each member as often as its weight says."""
MOST_COUNTER_CELLS = 1 << 18
"""The most counter cells that one batch may set.

An update that a later update wholly overwrites does not count.
"""
MOST_UNUSED_CELLS = 1 << 16
"""The most cells in a deployment's counters that no table uses.

The leader keeps such cells, so no switch's memory bounds them.
"""
_FEWEST_READ_IN_RUNS = 32
_RESPONSE_BYTES = 256 << 10


class _Progress(msgspec.Struct, frozen=True, array_like=True):
    """What a repeat of a batch must know: the status of each update that was rejected, and some messages."""

    packed_statuses: bytes
    messages: dict[int, str]
    is_done: bool
    awaited_version: int = 0


class _Batch:
    """The updates of one Write, by their position. Each is in `plans` until it is rejected."""

    def __init__(self, size: int, *, is_atomic: bool) -> None:
        self.plans: dict[int, Plan] = {}
        self.is_atomic = is_atomic
        self.awaited_version = 0
        """The paused version that has the batch's value sets. The batch is answered once it is live."""
        self._size = size
        self._errors: dict[int, GRPCError] = {}

    def reject(self, position: int, error: GRPCError) -> None:
        self.plans.pop(position, None)
        self._errors[position] = error

    @property
    def has_checks_or_registers(self) -> bool:
        """Whether some are left for after its entries are written."""
        return any(plan.after or plan.register for plan in self.plans.values())

    @property
    def gives_cells_values(self) -> bool:
        """Whether it does more to counters and registers than have its new entries count from 0."""
        for plan in self.plans.values():
            is_new = plan.update is not None and plan.update.verb is Verb.INSERT
            if plan.register or (plan.counter and (any(plan.counter.count) or not is_new)):
                return True
        return False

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
        statuses = {position: error.status.value for position, error in self._errors.items()}
        explained = sorted(self._errors)[: calls.MOST_EXPLAINED_ERRORS]
        messages = {position: calls.shortened(self._errors[position].message) for position in explained}
        progress = _Progress(pack_codes(statuses), messages, is_done, self.awaited_version)
        return msgspec.msgpack.encode(progress)

    def follow(self, written: Written) -> bool:
        """Reject what a write of this batch has rejected, now or earlier. Say whether the batch is done."""
        progress = msgspec.msgpack.decode(written.progress, type=_Progress) if written.progress else None
        if progress:
            self.awaited_version = progress.awaited_version
            for position, status in unpack_codes(progress.packed_statuses).items():
                self.reject(position, GRPCError(Status(status), progress.messages.get(position, "")))
        for position, rejection in written.rejections.items():
            self.reject(position, GRPCError(Status(rejection.code.value), rejection.message))
        return bool(progress and progress.is_done)

    def stop_if_atomic(self) -> None:
        """End an all-or-nothing batch of which some part has failed."""
        if self.is_atomic and self._errors:
            aborted = GRPCError(Status.ABORTED, "")
            raise calls.batch_error(self._errors.get(position, aborted) for position in range(self._size))

    def report(self) -> None:
        if self._errors:
            raise calls.batch_error(map(self._errors.get, range(self._size)))


async def write(switch: Switch, call: Call) -> None:
    request, encoded = await framing.take_apart(
        p4r.WriteRequest, await calls.receive_request(call), "updates"
    )
    switch.require_device(request.device_id)
    updates = framing.Parts(p4r.Update, encoded)
    repeatable = switch.repeatable(call, request, encoded)
    batch = _Batch(len(updates), is_atomic=False)
    name, age_s = switch.deployment.name, calls.age_s(call)
    earlier = await switch.leader.entries.earlier_answer(name, repeatable, age_s=age_s)
    # A repeat of a finished batch succeeds, whichever controller is the primary by now.
    if not (earlier and batch.follow(earlier)):
        switch.require_own(earlier)
        await switch.require_primary(request)
        with switch.controllers.changing():
            async with switch.controllers.turn_of(repeatable), numbering.numbered(switch, updates):
                claim = secrets.token_hex(8)
                try:
                    batch = await _write_once(
                        switch, request, updates, Write((), repeatable=repeatable, claim=claim)
                    )
                finally:
                    switch.leader.entries.give_up_claim(switch.found.id, claim)
    if batch.awaited_version and not (earlier and earlier.is_a_predecessors):
        await configs.until_live(switch, batch.awaited_version)
    batch.report()
    await calls.send(call, p4r.WriteResponse())


async def _write_once(
    switch: Switch,
    request: p4r.WriteRequest,
    updates: framing.Parts[p4r.Update],
    how: Write,
) -> _Batch:
    """Do what is left of a batch, which is all of it unless it is a repeat."""
    repeatable = how.repeatable
    entries, batch = switch.leader.entries, _Batch(len(updates), is_atomic=False)
    earlier = await entries.earlier_answer(switch.deployment.name, repeatable)
    if earlier and batch.follow(earlier):
        return batch
    if repeatable:
        entries.require_unused(switch.deployment, repeatable)
    if earlier is None and (done := await _write_in_runs(switch, request, updates.encoded, how)):
        return done
    batch = await _plan(switch, request, updates)
    switch.require_access()
    needs_an_edit = any(plan.settings for plan in batch.plans.values())
    if earlier is None:
        if needs_an_edit:
            batch = await _edit_program(switch, request, updates, batch, how)
        await _check_before(switch, batch)
        batch.stop_if_atomic()
        if batch.gives_cells_values:
            await switch.wait_for_what_was_cut_short()
    async with contextlib.AsyncExitStack() as turns:
        if batch.gives_cells_values:
            await turns.enter_async_context(switch.controllers.cells_turn)
        if any(plan.counter for plan in batch.plans.values()):
            await turns.enter_async_context(switch.leader.checkpoints.setting.shared(switch.found.id))
        await _carry_out(switch, batch, how, earlier, needs_an_edit=needs_an_edit)
    return batch


async def _write_in_runs(
    switch: Switch, request: p4r.WriteRequest, encoded: Sequence[bytes], how: Write
) -> _Batch | None:
    """Write a long batch without a `Plan` for each update.

    Return None, and do nothing, unless all updates are rows that native code can read.
    """
    if len(encoded) < _FEWEST_READ_IN_RUNS or request.atomicity not in (request.CONTINUE_ON_ERROR, *_ATOMIC):
        return None
    pipeline = (await switch.config()).pipeline
    forms, runs, pace = table_forms(pipeline), list[Run](), BulkPace()
    for start in range(0, len(encoded), MOST_ROWS_IN_A_RUN):
        for part in read_updates(list(encoded[start : start + MOST_ROWS_IN_A_RUN]), forms):
            if not isinstance(part, Run):
                return None
            runs.append(part)
        await pace.step()
    tables = {table.name: table.signature for table in pipeline.tables.values()}
    if not is_within_limits(runs, tables):
        return None
    switch.require_access()
    batch, name = _Batch(len(encoded), is_atomic=request.atomicity in _ATOMIC), switch.deployment.name
    how = replace(how, atomic=batch.is_atomic, progress=batch.progress(is_done=True))
    batch.follow(await switch.leader.entries.write_runs(name, runs, tables, how, switch.context.tenant))
    batch.stop_if_atomic()
    return batch


async def _carry_out(
    switch: Switch,
    batch: _Batch,
    how: Write,
    earlier: Written | None,
    *,
    needs_an_edit: bool,
) -> None:
    """Write a batch's entries, unless an `earlier` try has, and then its counters and registers."""
    repeatable = how.repeatable
    # Counts are read first, so that what a new entry counts from now on is added to its given value.
    if counters := _counter_writes(batch):
        _limit_counter_cells(switch, (await switch.config()).pipeline, counters)
    counts = await _read_counts(switch, batch)
    # With non-zero counts, it matters which updates fail.
    only_clears = not any(any(write.count) for write in counters)
    if (
        counts and only_clears and not await arrays.cells_to_change(counts, counters)
    ):  # as with most new entries
        counts = None
    is_only_entries = not (needs_an_edit or counts or batch.has_checks_or_registers)
    if earlier:
        batch.follow(earlier)
    else:
        progress = batch.progress(is_done=is_only_entries)
        leaves_cells = batch.gives_cells_values and not is_only_entries
        await _write_entries(switch, batch, replace(how, progress=progress, leaves_cells=leaves_cells))
    batch.stop_if_atomic()
    keeps_its_turn = earlier is not None or batch.sets_cells_in_steps
    if repeatable and not earlier and keeps_its_turn:
        await _keep_turn(switch, batch, repeatable)

    await _check(switch, batch, {at: plan.after for at, plan in batch.plans.items() if plan.after})
    name = repeatable.name if repeatable else ""
    if counts:
        await arrays.write_counters(
            switch.leader, switch.deployment, counts, _counter_writes(batch), request=name
        )
    await _write_registers(switch, batch, name)
    has_a_whole_receipt = is_only_entries and any(plan.update for plan in batch.plans.values())
    if repeatable and (batch.plans or keeps_its_turn) and not has_a_whole_receipt:
        await switch.leader.entries.note_progress(switch.deployment, repeatable, batch.progress(is_done=True))


async def _keep_turn(switch: Switch, batch: _Batch, repeatable: Repeatable) -> None:
    """Make the next leader wait for a batch's repeat, unless its entries' receipt already ensures that."""
    entries, deployment = switch.leader.entries, switch.deployment
    if await entries.earlier_answer(deployment.name, repeatable) is None:
        await entries.note_progress(deployment, repeatable, batch.progress(is_done=False), leaves_cells=True)


async def _read_counts(switch: Switch, batch: _Batch) -> arrays.Counts | None:
    """Read the counter cells that a batch sets.

    Wait for silent copies, unless all the cells belong to new entries.
    """
    counting = [plan for plan in batch.plans.values() if plan.counter]
    counters = _counter_writes(batch)
    if not counters:
        return None
    if all(plan.update and plan.update.verb is Verb.INSERT for plan in counting):
        return await arrays.read_counts(switch.leader, switch.deployment, of=counters)
    counts = await arrays.wait_for_counts(switch.leader, switch.deployment, of=counters)
    counts.require_whole()
    return counts


async def _plan(switch: Switch, request: p4r.WriteRequest, updates: framing.Parts[p4r.Update]) -> _Batch:
    pipeline = (await switch.config()).pipeline
    translator = switch.translator(pipeline)
    if request.atomicity not in (request.CONTINUE_ON_ERROR, *_ATOMIC):
        raise invalid("The request's atomicity is none that P4Runtime has.")
    batch, pace = _Batch(len(updates), is_atomic=request.atomicity in _ATOMIC), BulkPace()
    call_count = match_words = 0
    for position, update in enumerate(updates):
        try:
            kind, message = kind_of(update.entity)
            if update.type not in _VERBS:
                raise invalid("An update is an INSERT, a MODIFY or a DELETE.")
            is_a_delete = update.type == p4r.Update.DELETE
            translator.to_numbers(message, Status.NOT_FOUND if is_a_delete else Status.RESOURCE_EXHAUSTED)
            match_words += _match_words(pipeline, message)
            plan = batch.plans[position] = kind.plan(pipeline, _VERBS[update.type], message)
            if plan.update and isinstance(plan.update.entity, TableEntry):
                call_count += len(plan.update.entity.calls)
        except GRPCError as error:
            batch.reject(position, GRPCError(error.status, calls.shortened(error.message)))
        if call_count > MOST_CALLS_IN_A_BATCH:
            most = f"The weights in a batch may add up to {MOST_CALLS_IN_A_BATCH}."
            raise GRPCError(Status.RESOURCE_EXHAUSTED, most)
        if match_words > MAX_MATCH_WORDS:
            raise GRPCError(Status.RESOURCE_EXHAUSTED, TOO_MANY_KEYS)
        await pace.step()
    if batch.is_atomic and len(updates) > 1 and any(map(_sets_value_set, batch.plans.values())):
        raise GRPCError(Status.UNIMPLEMENTED, "An atomic batch that sets a value set can do nothing else.")
    if batch.is_atomic and any(map(_sets_cells, batch.plans.values())):
        raise GRPCError(Status.UNIMPLEMENTED, "Counters and registers cannot be set in an atomic batch.")
    return batch


def _match_words(pipeline: Pipeline, message: object) -> int:
    """Count the words of the match that an entity has, if it is a row or names one."""
    entry = getattr(message, "table_entry", message)
    table = pipeline.tables.get(entry.table_id) if isinstance(entry, p4r.TableEntry) else None
    return table.signature.match_words if table else 0


def _counter_writes(batch: _Batch) -> list[arrays.CounterWrite]:
    """List a batch's writes to counters in order, except any that a later write to every cell overwrites."""
    writes, overwritten = [], set()
    for plan in reversed(batch.plans.values()):
        if (write := plan.counter) and write.name not in overwritten:
            writes.append(write)
            if write.cells is None or len(write.cells) > 1:
                overwritten.add(write.name)
    return writes[::-1]


def _limit_counter_cells(switch: Switch, pipeline: Pipeline, writes: list[arrays.CounterWrite]) -> None:
    if sum(len(write.cells or ()) for write in writes) > MOST_COUNTER_CELLS:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A batch may set {MOST_COUNTER_CELLS} cells of counters.")
    state, deployment = switch.leader.state, switch.deployment
    unused = {counter.name for counter in pipeline.counters.values()}
    build = state.target(deployment).build
    for segment in build.chain.segments:
        unused.difference_update(build.sharding.whole_name(array.name) for array in segment.needs.arrays)
    wanted: set[tuple[str, int]] = set()
    for write in writes:
        if write.name in unused and any(write.count):
            wanted.update((write.name, cell) for cell in write.cells or ())
    stored = state.totals[deployment.id].counters if deployment.id in state.totals else {}
    held = of_epoch(stored, arrays.latest_epoch(state, deployment))
    added = sum(cell not in held.get(name, ()) for name, cell in wanted)
    if added and added + sum(len(held.get(name, ())) for name in unused) > MOST_UNUSED_CELLS:
        most = f"Counters that no table uses may have {MOST_UNUSED_CELLS} cells set, in all."
        raise GRPCError(Status.RESOURCE_EXHAUSTED, most)


def _sets_cells(plan: Plan) -> bool:
    return plan.update is None and plan.settings is None and plan != Plan()


def _sets_value_set(plan: Plan) -> bool:
    return bool(plan.settings and plan.settings.value_sets)


async def _edit_program(
    switch: Switch,
    request: p4r.WriteRequest,
    updates: framing.Parts[p4r.Update],
    batch: _Batch,
    how: Write,
) -> _Batch:
    """Give the program all the settings that a batch needs, in one edit. Return the batch planned again.

    Once that edit is acknowledged its value sets are written, and nothing may reject them any more.
    """
    if batch.is_atomic:
        await _try_out(switch, batch, how.claim)
    needed, pace = p4.Settings(), Pace()
    for settings in [plan.settings for plan in batch.plans.values() if plan.settings]:
        needed = needed.overridden_by(settings)
        await pace.step()
    failure, awaited_version = None, 0
    try:
        await configs.add_settings(switch, needed, how.repeatable)
    except configs.HeldSettingsError as error:
        failure = GRPCError(Status.FAILED_PRECONDITION, f"This needs an edit of the program. {error}")
        awaited_version = switch.deployment.version
    except api.RefusedError as error:
        failure = GRPCError(Status.RESOURCE_EXHAUSTED, f"This needs an edit of the program. {error}")
    except (ConflictError, InputError) as error:
        failure = GRPCError(Status.FAILED_PRECONDITION, f"This needs an edit of the program. {error}")
    has_written = bool(needed.value_sets) and (failure is None or awaited_version > 0)
    denial = None
    try:
        await switch.require_primary_now(request)
    except GRPCError as error:
        if not has_written:
            raise
        denial = error.with_traceback(None)
    batch = await _plan(switch, request, updates)
    for position, plan in list(batch.plans.items()):
        if has_written and _sets_value_set(plan):
            batch.awaited_version = awaited_version
        elif denial:
            batch.reject(position, denial)
        elif plan.settings:
            batch.reject(position, failure or GRPCError(Status.ABORTED, "Another edit came in between."))
    return batch


async def _try_out(switch: Switch, batch: _Batch, claim: str) -> None:
    """Reject an atomic batch that is bound to fail, before it edits the program.

    If it passes, other writes wait for it.
    """
    turned_on: set[str] = set()
    for position, plan in list(batch.plans.items()):
        digests = plan.settings.digests if plan.settings else frozenset()
        if digests & turned_on:
            batch.reject(position, GRPCError(Status.ALREADY_EXISTS, "The batch turns that digest on twice."))
        turned_on |= digests
    await _check_before(switch, batch)
    batch.stop_if_atomic()
    await _write_entries(switch, batch, Write((), is_a_trial=True, claim=claim))
    batch.stop_if_atomic()


async def _check_before(switch: Switch, batch: _Batch) -> None:
    await _check(switch, batch, {at: plan.before for at, plan in batch.plans.items() if plan.before})


async def _check(switch: Switch, batch: _Batch, checks: Mapping[int, Callable[[View], None]]) -> None:
    def run_some(view: View) -> None:
        step = Pace()
        while waiting:
            position, check = waiting.popleft()
            try:
                check(view)
            except GRPCError as error:
                batch.reject(position, error.with_traceback(None))
            if step.is_due:
                return

    waiting, pace = deque(checks.items()), Pace()
    while waiting:
        await pace.step()
        await switch.leader.entries.read(switch.deployment.name, run_some)


async def _write_entries(switch: Switch, batch: _Batch, how: Write) -> None:
    positions, updates = [], []
    for position, plan in batch.plans.items():
        for update in filter(None, (plan.update, plan.twin)):
            positions.append(position)
            updates.append(update)
    if not updates:
        return
    how = replace(how, atomic=batch.is_atomic, places=positions)
    name, tenant = switch.deployment.name, switch.context.tenant
    batch.follow(await switch.leader.entries.write(name, updates, how, tenant=tenant))


async def _write_registers(switch: Switch, batch: _Batch, request: str) -> None:
    by_register: dict[str, dict[int, registers.RegisterWrite]] = {}
    for position, plan in batch.plans.items():
        if plan.register:
            by_register.setdefault(plan.register.name, {})[position] = plan.register
    for name, writes in by_register.items():
        try:
            await registers.write_register(
                switch.leader, switch.deployment, name, list(writes.values()), request=request
            )
        except (NotFoundError, ConflictError) as error:
            for position in writes:
                batch.reject(position, GRPCError(Status.FAILED_PRECONDITION, str(error)))


async def read(switch: Switch, call: Call) -> None:
    """Entities are made only as fast as the controller takes them."""
    request, encoded = await framing.take_apart(
        p4r.ReadRequest, await calls.receive_request(call), "entities"
    )
    switch.require_device(request.device_id)
    version = switch.deployment.version
    with contextlib.closing(Reader(switch, version, (await switch.config(version)).pipeline)) as reader:
        await _send_entities(reader, framing.Parts(p4r.Entity, encoded), call)


async def _send_entities(reader: Reader, entities: framing.Parts[p4r.Entity], call: Call) -> None:
    if reader.pipeline.strings:
        # This pins the entries that the read sees, whose strings all have numbers by now.
        await reader.pick(lambda _: None)
    translator = reader.switch.translator(reader.pipeline)
    outcomes: list[GRPCError | None] = []
    response, size_bytes = p4r.ReadResponse(), 0
    for wanted in entities:
        try:
            async for entity in _read_translated(reader, translator, wanted):
                response.entities.append(entity)
                size_bytes += entity.ByteSize()
                if size_bytes > _RESPONSE_BYTES:
                    await calls.send_answer(call, response)
                    response, size_bytes = p4r.ReadResponse(), 0
                await reader.pace.step()
            outcomes.append(None)
        except calls.UnreadError:
            raise
        except GRPCError as error:
            outcomes.append(error.with_traceback(None))
        await reader.pace.step()
    await calls.send_answer(call, response)
    if any(outcomes):
        raise calls.batch_error(outcomes)


async def _read_translated(
    reader: Reader, translator: Translator, wanted: p4r.Entity
) -> AsyncIterator[p4r.Entity]:
    kind, message = kind_of(wanted)
    try:
        translator.to_numbers(message)
    except UnknownStringError:
        return
    async for entity in kind.read(reader, message):
        translator.to_strings(entity)
        yield entity
