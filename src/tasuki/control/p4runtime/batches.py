"""P4Runtime's Write. Each call is a batch, whose parts succeed or fail one by one.

A batch's changes to entries form one write, so a packet sees all of them or none, whatever atomicity the
batch asks for. Updates that need an edit of the program are applied before that write. Counters and registers
are set after it, since the specification allows a batch to be reordered. Batches that set cells are
serialised, so two overlapping batches have the effect of one after the other.

Each step first confirms that its plans still hold (see `planning.py`). If they do not, whatever is left of
the batch is planned again.

A batch with an idempotency key takes effect once, and always has the same outcome. The receipt for its
entries also lists the updates that were rejected earlier. Any other batch stores its outcome at its end.
"""

import asyncio
import contextlib
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, p4
from tasuki.control.inspection import arrays, baselines, registers
from tasuki.control.inspection.register_orders import RegisterRequest
from tasuki.control.p4runtime import configs, framing, missing, numbering
from tasuki.control.p4runtime.planning import ATOMIC, Basis, WriteBatch, WritePlanner
from tasuki.control.p4runtime.switch import TenantSwitch, binding, deposed_midway
from tasuki.control.pacing import BulkPace, Pace
from tasuki.control.tenants import auditing
from tasuki.entries import ContentsView, Verb
from tasuki.entries.runs import MOST_ROWS_IN_A_RUN, UpdateRun, is_within_limits, read_updates
from tasuki.errors import ConflictError, InputError, NotFoundError, OvertakenError
from tasuki.forwarding.epochs import of_epoch
from tasuki.p4runtime.pipeline import PipelineInfo
from tasuki.p4runtime.runs import table_forms
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call
from tasuki.writes import Repeatable, Write, WriteOutcome

MOST_COUNTER_CELLS = 1 << 18
"""The most counter cells that one batch may set.

An update that a later update wholly overwrites does not count.
"""
MOST_UNUSED_CELLS = 1 << 16
"""The most cells in a deployment's counters that no table uses.

The leader keeps such cells, so no switch's memory bounds them.
"""
_FEWEST_READ_IN_RUNS = 32


@dataclass(frozen=True, slots=True)
class _Edited:
    """How the edit that a batch needed has ended.

    `written` has the positions of the value sets that it has set. A `denial` rejects all other updates, and a
    `failure` those that still lack their settings.
    """

    written: frozenset[int]
    awaited_version: int
    failure: GRPCError | None
    denial: GRPCError | None

    def apply_to(self, batch: WriteBatch) -> None:
        batch.awaited_version = self.awaited_version if self.written else 0
        failure = self.failure or GRPCError(Status.ABORTED, "Another edit came in between.")
        for position, plan in list(batch.plans.items()):
            if position not in self.written and (self.denial or plan.settings):
                batch.reject(position, self.denial or failure)


async def write(switch: TenantSwitch, call: Call) -> None:
    request, encoded = await framing.take_apart(
        p4r.WriteRequest, await calls.receive_request(call), "updates"
    )
    switch.require_device(request.device_id)
    updates = framing.Parts(p4r.Update, encoded)
    repeatable = switch.repeatable(call, request, encoded)
    try:
        planner = WritePlanner(switch, request, updates, await Basis.latest(switch))
    except NotFoundError:  # The deployment was deleted while the request arrived.
        name = calls.header(call, calls.DEPLOYMENT)
        await missing.turn_down(switch.context, name, repeatable, request.election_id)
        raise
    async with binding(switch.context, switch.found.name, repeatable, request.election_id):
        batch = await _outcome(planner, repeatable)
    batch.report()
    await calls.send(call, p4r.WriteResponse())


async def _outcome(planner: WritePlanner, repeatable: Repeatable | None) -> WriteBatch:
    switch, batch = planner.switch, WriteBatch(len(planner.updates), is_atomic=planner.is_atomic)
    name = switch.deployment.name
    earlier = await switch.leader.entries.earlier_answer(name, repeatable, age_s=switch.age_s)
    # A repeat of a finished batch gets its outcome, whichever controller is the primary by now.
    if not (earlier and batch.follow(earlier)):
        switch.require_own(earlier)
        await _require_right_to_write(planner, repeatable, earlier)
        audit, author = switch.leader.write_audit, switch.context.caller.name
        described = auditing.batch(len(planner.updates))
        with switch.controllers.changing(), audit.noting_doubt(switch.found, author, described):
            async with numbering.numbered(switch, planner.updates):
                claim = secrets.token_hex(8)
                try:
                    batch = await _write_once(planner, Write((), repeatable=repeatable, claim=claim), earlier)
                finally:
                    switch.leader.entries.give_up_claim(switch.found.id, claim)
        if not batch.has_failed and len(batch.errors) < len(planner.updates):
            await audit.note(switch.found, author, described)
    if batch.awaited_version and not (earlier and earlier.is_a_predecessors):
        await configs.until_live(switch, batch.awaited_version)
    return batch


async def _require_right_to_write(
    planner: WritePlanner, repeatable: Repeatable | None, earlier: WriteOutcome | None
) -> None:
    """A batch that still has its turn is finished, whichever controller is the primary by now."""
    switch = planner.switch
    if earlier and repeatable and switch.leader.entries.is_cut_short(switch.deployment, repeatable):
        return
    try:
        await switch.require_primary(planner.request)
    except GRPCError:
        if earlier or (repeatable and await _may_have_begun_with_no_receipt(planner, repeatable)):
            raise deposed_midway() from None
        raise


async def _may_have_begun_with_no_receipt(planner: WritePlanner, repeatable: Repeatable) -> bool:
    """An edit of the program comes before a batch's receipt, and so does a lone cell of a register."""
    if configs.has_added_settings(planner.switch, repeatable):
        return True
    pace = BulkPace()
    for update in planner.updates if planner.switch.age_s else ():
        if update.entity.HasField("register_entry"):
            return True
        await pace.step()
    return False


async def _write_once(planner: WritePlanner, how: Write, earlier: WriteOutcome | None) -> WriteBatch:
    """Do what is left of a batch, which is all of it unless it is a repeat, and store its outcome."""
    switch, entries, repeatable = planner.switch, planner.switch.leader.entries, how.repeatable
    if repeatable:
        entries.require_unused(switch.deployment, repeatable)
    in_runs = None if earlier else await _write_in_runs(planner, how)
    batch = in_runs or await _write_by_plans(planner, how, earlier)
    await _store_as_done(switch, batch, repeatable)
    return batch


async def _store_as_done(switch: TenantSwitch, batch: WriteBatch, repeatable: Repeatable | None) -> None:
    if repeatable and not batch.is_stored_as_done:
        await switch.leader.entries.note_progress(switch.deployment, repeatable, batch.progress(is_done=True))
    if batch.of_registers:
        batch.of_registers.settle()


async def _write_in_runs(planner: WritePlanner, how: Write) -> WriteBatch | None:
    """Write a long batch without an `UpdatePlan` for each update.

    Return None, and do nothing, unless all updates are rows that native code can read, in tables that no
    edit changes meanwhile.
    """
    switch, request, encoded = planner.switch, planner.request, planner.updates.encoded
    if len(encoded) < _FEWEST_READ_IN_RUNS or request.atomicity not in (request.CONTINUE_ON_ERROR, *ATOMIC):
        return None
    pipeline = planner.basis.pipeline
    forms, runs, pace = table_forms(pipeline), list[UpdateRun](), BulkPace()
    for start in range(0, len(encoded), MOST_ROWS_IN_A_RUN):
        for part in read_updates(list(encoded[start : start + MOST_ROWS_IN_A_RUN]), forms):
            if not isinstance(part, UpdateRun):
                return None
            runs.append(part)
        await pace.step()
    if not is_within_limits(runs, {table.name: table.signature for table in pipeline.tables.values()}):
        return None
    switch.require_access()
    batch, name = WriteBatch(len(encoded), is_atomic=planner.is_atomic), switch.deployment.name
    how = replace(how, atomic=batch.is_atomic, progress=batch.progress(is_done=True))
    confirm = partial(planner.confirm_tables, {forms[run.space.name].id for run in runs})
    try:
        batch.follow(await switch.leader.entries.write_runs(name, runs, how, confirm, switch.context.tenant))
    except OvertakenError:
        return None
    return batch


async def _write_by_plans(planner: WritePlanner, how: Write, earlier: WriteOutcome | None) -> WriteBatch:
    switch, edited = planner.switch, None
    while True:
        with contextlib.suppress(OvertakenError):  # It is raised only before entries or cells are written.
            batch = await (
                planner.plan_cells() if earlier else planner.plan(edited.written if edited else ())
            )
            switch.require_access()
            if edited:
                edited.apply_to(batch)
            elif any(plan.settings for plan in batch.plans.values()):
                if batch.is_atomic:
                    await _try_out(planner, batch, how.claim)
                if batch.has_failed:
                    return batch
                edited = await _edit_program(planner, batch, how)
                continue
            await _check_before(planner, batch)
            if batch.has_failed:
                return batch
            async with contextlib.AsyncExitStack() as turns:
                if batch.gives_cells_values:
                    if earlier is None:
                        await switch.wait_for_what_was_cut_short()
                    await turns.enter_async_context(switch.controllers.cells_turn)
                    for array in batch.arrays:
                        await turns.enter_async_context(switch.controllers.arrays.alone(array))
                if any(plan.counter for plan in batch.plans.values()):
                    await turns.enter_async_context(switch.leader.checkpoints.setting.shared(switch.found.id))
                await _carry_out(planner, batch, how, earlier)
            return batch


async def _carry_out(
    planner: WritePlanner, batch: WriteBatch, how: Write, earlier: WriteOutcome | None
) -> None:
    """Write a batch's entries, unless an `earlier` try has, and then its counters and registers."""
    if earlier:
        batch.follow(earlier)
        if batch.baseline:
            await baselines.add_replaced_rows(batch.baseline, planner.switch.leader, batch.revision)
    # Counts are read first, so that what a new entry counts from now on is added to its given value.
    counts = await _read_counts(planner, batch)
    if counts and not earlier:
        await _clear_for_new_rows(planner, batch, counts)
        if (replacing := batch.replaced_counts) or how.repeatable:
            of_rows = (plan.counter for plan in batch.plans.values() if plan.update and plan.counter)
            batch.baseline = await baselines.take_baseline(counts, of_rows, replacing=replacing)
    elif counts and batch.baseline:
        counts = await baselines.as_of(batch.baseline, counts)
    # With non-zero counts, it matters which updates fail. A replaced row may yet count.
    only_clears = not (batch.replaced_counts or any(any(write.count) for write in _counter_writes(batch)))
    if counts and only_clears and not await arrays.cells_to_change(counts, _counter_writes(batch)):
        counts = None
    steps = _write_in_order(planner, batch, how, earlier, counts)
    store = partial(_store_as_done, planner.switch, batch, how.repeatable)
    await (_to_the_end(steps, if_cancelled=store) if counts or batch.has_checks_or_registers else steps)


async def _to_the_end(
    steps: Coroutine[None, None, None], *, if_cancelled: Callable[[], Awaitable[None]]
) -> None:
    """Put off a cancellation until the last step, so that a call's deadline leaves no update half done."""
    task, cancellation = asyncio.create_task(steps), None
    while not task.done():
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError as error:
            cancellation = error
    try:
        task.result()
        if cancellation:
            await if_cancelled()
    finally:
        if cancellation:
            raise cancellation


async def _clear_for_new_rows(planner: WritePlanner, batch: WriteBatch, counts: arrays.ArrayCounts) -> None:
    """Clear what deleted rows have counted in the cells of a batch's new rows, before those rows are written.

    Nobody can see that happen, so no failure between the two commits leaves a wrong count. A row that is
    absent now, after the counts were read, has made none of them.
    """
    valued = {
        (each.name, cell) for each in _counter_writes(batch) if any(each.count) for cell in each.cells or ()
    }
    clears = {
        position: (plan.update.entity, plan.counter)
        for position, plan in batch.plans.items()
        if plan.counter
        and plan.update
        and plan.update.verb is Verb.INSERT
        and valued.isdisjoint((plan.counter.name, cell) for cell in plan.counter.cells or ())
    }
    stale = await arrays.cells_to_change(counts, [write for _, write in clears.values()])
    checks, writes = {}, list[arrays.CounterWrite]()

    def clear_if_absent(position: int, view: ContentsView) -> None:
        row, write = clears[position]
        if view.find(row) is None:
            writes.append(write)
            batch.note_cleared(position)

    for position, (_, write) in clears.items():
        if position not in batch.replacing and stale.get(write.name, {}).keys().isdisjoint(write.cells or ()):
            batch.note_cleared(position)
        else:
            checks[position] = partial(clear_if_absent, position)
    await _check(planner, batch, checks)
    await arrays.write_counters(planner.switch.leader, planner.switch.deployment, counts, writes)


async def _write_in_order(
    planner: WritePlanner,
    batch: WriteBatch,
    how: Write,
    earlier: WriteOutcome | None,
    counts: arrays.ArrayCounts | None,
) -> None:
    switch, repeatable = planner.switch, how.repeatable
    is_only_entries = not (counts or batch.has_checks_or_registers)
    if not earlier:
        progress = batch.progress(is_done=is_only_entries)
        leaves_cells = batch.gives_cells_values and not is_only_entries
        await _write_entries(planner, batch, replace(how, progress=progress, leaves_cells=leaves_cells))
    if batch.has_failed:
        return
    if repeatable and not earlier and batch.sets_cells_in_steps:
        await _keep_turn(switch, batch, repeatable)

    await planner.finish(batch, partial(_check_after, planner, batch))
    if counts and not earlier and batch.baseline and batch.replaced_counts:
        await baselines.add_replaced_rows(batch.baseline, switch.leader, batch.revision)
        counts = await arrays.read_counts(
            switch.leader, switch.deployment, of=_counter_writes(batch), epoch=counts.epoch
        )
        counts = await baselines.as_of(batch.baseline, counts)
    name = repeatable.name if repeatable else ""
    if counts:
        await arrays.write_counters(
            switch.leader, switch.deployment, counts, _counter_writes(batch), request=name
        )
    if any(plan.register for plan in batch.plans.values()):
        batch.of_registers = RegisterRequest(
            name or how.claim, switch.controllers.settled_orders, is_repeatable=bool(name)
        )
        await planner.finish(batch, partial(_write_registers, planner, batch, batch.of_registers))


async def _keep_turn(switch: TenantSwitch, batch: WriteBatch, repeatable: Repeatable) -> None:
    """Make the next leader wait for a batch's repeat, unless its entries' receipt already ensures that."""
    entries, deployment = switch.leader.entries, switch.deployment
    if await entries.earlier_answer(deployment.name, repeatable) is None:
        await entries.note_progress(deployment, repeatable, batch.progress(is_done=False), leaves_cells=True)


async def _read_counts(planner: WritePlanner, batch: WriteBatch) -> arrays.ArrayCounts | None:
    """Read the counter cells that a batch sets.

    Wait for silent copies, unless all the cells belong to new entries.
    """
    switch, counters = planner.switch, _counter_writes(batch)
    if not counters:
        return None
    _limit_counter_cells(switch, planner.basis.pipeline, counters)
    if all(plan.update and plan.update.verb is Verb.INSERT for plan in batch.plans.values() if plan.counter):
        counts = await arrays.read_counts(switch.leader, switch.deployment, of=counters)
    else:
        counts = await arrays.wait_for_counts(switch.leader, switch.deployment, of=counters)
        counts.require_whole()
    await planner.confirm_latest()
    return counts


def _counter_writes(batch: WriteBatch) -> list[arrays.CounterWrite]:
    """List a batch's writes to counters in order, except any that a later write to every cell overwrites."""
    writes, overwritten = [], set()
    for plan in reversed(batch.plans.values()):
        if (write := plan.counter) and write.name not in overwritten:
            writes.append(write)
            if write.cells is None or len(write.cells) > 1:
                overwritten.add(write.name)
    return writes[::-1]


def _limit_counter_cells(
    switch: TenantSwitch, pipeline: PipelineInfo, writes: list[arrays.CounterWrite]
) -> None:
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


async def _edit_program(planner: WritePlanner, batch: WriteBatch, how: Write) -> _Edited:
    """Give the program all the settings that a batch needs, in one edit.

    Once that edit is acknowledged its value sets are written, and nothing may reject them any more.
    """
    switch = planner.switch
    needed, pace = p4.Settings(), Pace()
    for settings in [plan.settings for plan in batch.plans.values() if plan.settings]:
        needed = needed.overridden_by(settings)
        await pace.step()
    failure, awaited_version = None, 0
    try:
        await configs.add_settings(switch, needed, how.repeatable, partial(planner.confirm_value_sets, batch))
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
        await switch.require_primary_now(planner.request)
    except GRPCError as error:
        if not has_written:
            raise
        denial = error.with_traceback(None)
    written = frozenset(at for at, plan in batch.plans.items() if has_written and plan.sets_value_set)
    return _Edited(written, awaited_version, failure, denial)


async def _try_out(planner: WritePlanner, batch: WriteBatch, claim: str) -> None:
    """Reject an atomic batch that is bound to fail, before it edits the program.

    If it passes, other writes wait for it.
    """
    turned_on: set[str] = set()
    for position, plan in list(batch.plans.items()):
        digests = plan.settings.digests if plan.settings else frozenset()
        if digests & turned_on:
            batch.reject(position, GRPCError(Status.ALREADY_EXISTS, "The batch turns that digest on twice."))
        turned_on |= digests
    await _check_before(planner, batch)
    if not batch.has_failed:
        await _write_entries(planner, batch, Write((), is_dry_run=True, claim=claim))


async def _check_before(planner: WritePlanner, batch: WriteBatch) -> None:
    await _check(planner, batch, {at: plan.before for at, plan in batch.plans.items() if plan.before})


async def _check_after(planner: WritePlanner, batch: WriteBatch) -> None:
    await _check(planner, batch, {at: plan.after for at, plan in batch.plans.items() if plan.after})


async def _check(
    planner: WritePlanner, batch: WriteBatch, checks: Mapping[int, Callable[[ContentsView], None]]
) -> None:
    def run_some(view: ContentsView) -> None:
        step = Pace()
        while waiting:
            position, check = waiting.popleft()
            try:
                check(view)
            except GRPCError as error:
                batch.reject(position, error.with_traceback(None))
            if step.is_due:
                return

    switch, waiting, pace = planner.switch, deque(checks.items()), Pace()
    while waiting:
        await pace.step()
        await switch.leader.entries.inspect(switch.deployment, run_some, planner.confirm)


async def _write_entries(planner: WritePlanner, batch: WriteBatch, how: Write) -> None:
    positions, updates, pace = [], [], BulkPace()
    for position, plan in batch.plans.items():
        for update in chain([plan.update], plan.alike) if plan.update else ():
            positions.append(position)
            updates.append(update)
            if update is not plan.update:
                await pace.step()
    if not updates:
        return
    how = replace(how, atomic=batch.is_atomic, places=positions)
    switch = planner.switch
    name, tenant = switch.deployment.name, switch.context.tenant
    batch.follow(await switch.leader.entries.write(name, updates, how, planner.confirm, tenant))


async def _write_registers(planner: WritePlanner, batch: WriteBatch, request: RegisterRequest) -> None:
    """Write one register after another. The updates of each leave `plans`, so that none is made twice."""
    switch, by_register = planner.switch, dict[str, dict[int, registers.RegisterWrite]]()
    for position, plan in batch.plans.items():
        if plan.register:
            by_register.setdefault(plan.register.name, {})[position] = plan.register
    for writes in by_register.values():
        await planner.confirm_latest()
        try:
            await registers.write_register(
                switch.leader, switch.deployment, planner.basis.release.build, list(writes.values()), request
            )
        except (NotFoundError, ConflictError) as error:
            for position in writes:
                batch.reject(position, GRPCError(Status.FAILED_PRECONDITION, str(error)))
        for position in writes:
            batch.plans.pop(position, None)
