"""Write and Read. Each is a batch, whose parts succeed or fail one by one.

All that a batch does to entries is one write, so packets meet all of it or none, whatever atomicity it asks
for. Counters and registers are set after that, which the specification's freedom to reorder a batch allows.
What needs an edit of the program comes before it.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from functools import partial, reduce

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, p4
from tasuki.control.callers import commit_guard
from tasuki.control.inspection import arrays
from tasuki.control.p4runtime import configs
from tasuki.control.p4runtime.kinds import Plan, Reader, kind_of
from tasuki.control.p4runtime.switch import Switch
from tasuki.entries import MOST_UPDATES, Verb, View
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.p4runtime.pipeline import Pipeline
from tasuki.p4runtime.values import invalid
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call

_VERBS = {p4r.Update.INSERT: Verb.INSERT, p4r.Update.MODIFY: Verb.MODIFY, p4r.Update.DELETE: Verb.DELETE}
_ATOMIC = (p4r.WriteRequest.ROLLBACK_ON_ERROR, p4r.WriteRequest.DATAPLANE_ATOMIC)
_PARTS_IN_A_STEP = 100
"""After so many, other tenants' calls get a turn."""
_RESPONSE_BYTES = 256 << 10


class _Batch:
    """The updates of one Write, by their position. Each is in `plans` until it is rejected."""

    def __init__(self, size: int, *, is_atomic: bool) -> None:
        self.plans: dict[int, Plan] = {}
        self.is_atomic = is_atomic
        self._size = size
        self._errors: dict[int, GRPCError] = {}

    def reject(self, position: int, error: GRPCError) -> None:
        self.plans.pop(position, None)
        self._errors[position] = error

    def stop_if_atomic(self) -> None:
        """End an all-or-nothing batch of which some part has failed."""
        if self.is_atomic and self._errors:
            aborted = GRPCError(Status.ABORTED, "")
            raise calls.batch_error(self._errors.get(position, aborted) for position in range(self._size))

    def report(self) -> None:
        if self._errors:
            raise calls.batch_error(map(self._errors.get, range(self._size)))


async def write(switch: Switch, call: Call) -> None:
    request = calls.parse(p4r.WriteRequest, await calls.receive_request(call))
    switch.require_device(request.device_id)
    switch.controllers.arbiter.require_primary(request)
    if len(request.updates) > MOST_UPDATES:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A batch may have {MOST_UPDATES} updates.")
    with switch.controllers.changing():
        batch = await _plan(request, (await switch.config()).pipeline)
        switch.require_access()
        if any(plan.settings for plan in batch.plans.values()):
            batch = await _edit_program(switch, request, batch)
        await _check(switch, batch, {at: plan.before for at, plan in batch.plans.items() if plan.before})
        batch.stop_if_atomic()

        # Counts are read first, so that what a new entry counts from now on is added to its given value.
        counters = [plan.counter for plan in batch.plans.values() if plan.counter]
        counts = await arrays.read_counts(switch.leader, switch.deployment, of=counters) if counters else None
        await _write_entries(switch, batch, calls.header(call, calls.IDEMPOTENCY_KEY))
        batch.stop_if_atomic()

        await _check(switch, batch, {at: plan.after for at, plan in batch.plans.items() if plan.after})
        if counts:
            counters = [plan.counter for plan in batch.plans.values() if plan.counter]
            await arrays.write_counters(switch.leader, switch.deployment, counts, counters)
        await _write_registers(switch, batch)
    batch.report()
    await calls.send(call, p4r.WriteResponse())


async def _plan(request: p4r.WriteRequest, pipeline: Pipeline) -> _Batch:
    if request.atomicity not in (request.CONTINUE_ON_ERROR, *_ATOMIC):
        raise invalid("The request's atomicity is none that P4Runtime has.")
    batch = _Batch(len(request.updates), is_atomic=request.atomicity in _ATOMIC)
    for position, update in enumerate(request.updates):
        try:
            kind, message = kind_of(update.entity)
            if update.type not in _VERBS:
                raise invalid("An update is an INSERT, a MODIFY or a DELETE.")
            batch.plans[position] = kind.plan(pipeline, _VERBS[update.type], message)
        except GRPCError as error:
            batch.reject(position, error.with_traceback(None))
        if (position + 1) % _PARTS_IN_A_STEP == 0:
            await asyncio.sleep(0)
    if batch.is_atomic and len(request.updates) > 1 and any(map(_sets_value_set, batch.plans.values())):
        raise GRPCError(Status.UNIMPLEMENTED, "An atomic batch that sets a value set can do nothing else.")
    if batch.is_atomic and any(map(_sets_cells, batch.plans.values())):
        raise GRPCError(Status.UNIMPLEMENTED, "Counters and registers cannot be set in an atomic batch.")
    return batch


def _sets_cells(plan: Plan) -> bool:
    return plan.update is None and plan.settings is None and plan != Plan()


def _sets_value_set(plan: Plan) -> bool:
    return bool(plan.settings and plan.settings.value_sets)


async def _edit_program(switch: Switch, request: p4r.WriteRequest, batch: _Batch) -> _Batch:
    """Give the program all the settings that a batch needs, in one edit. Return the batch planned again."""
    batch.stop_if_atomic()
    needs = [plan.settings for plan in batch.plans.values() if plan.settings]
    failure = None
    try:
        await configs.add_settings(switch, reduce(p4.Settings.overridden_by, needs))
    except api.RefusedError as error:
        failure = GRPCError(Status.RESOURCE_EXHAUSTED, f"This needs an edit of the program. {error}")
    except (ConflictError, InputError) as error:
        failure = GRPCError(Status.FAILED_PRECONDITION, f"This needs an edit of the program. {error}")
    switch.controllers.arbiter.require_primary(request)
    batch = await _plan(request, (await switch.config()).pipeline)
    for position, plan in list(batch.plans.items()):
        if plan.settings and (failure or not _sets_value_set(plan)):
            batch.reject(position, failure or GRPCError(Status.ABORTED, "Another edit came in between."))
    return batch


async def _check(switch: Switch, batch: _Batch, checks: Mapping[int, Callable[[View], None]]) -> None:
    def run_checks(positions: Sequence[int], view: View) -> None:
        for position in positions:
            try:
                checks[position](view)
            except GRPCError as error:
                batch.reject(position, error.with_traceback(None))

    positions, entries = list(checks), switch.leader.entries
    for start in range(0, len(positions), _PARTS_IN_A_STEP):
        step = positions[start : start + _PARTS_IN_A_STEP]
        await entries.read(switch.deployment.name, partial(run_checks, step))
        await asyncio.sleep(0)


async def _write_entries(switch: Switch, batch: _Batch, key: str) -> None:
    positions, updates = [], []
    for position, plan in batch.plans.items():
        for update in filter(None, (plan.update, plan.twin)):
            positions.append(position)
            updates.append(update)
    if not updates:
        return
    written = await switch.leader.entries.write(
        switch.deployment.name,
        updates,
        atomic=batch.is_atomic,
        tenant=switch.context.tenant,
        idempotency_key=key or None,
    )
    for index, rejection in written.rejections.items():
        batch.reject(positions[index], GRPCError(Status(rejection.code.value), rejection.message))


async def _write_registers(switch: Switch, batch: _Batch) -> None:
    by_register: dict[str, dict[int, arrays.RegisterWrite]] = {}
    for position, plan in batch.plans.items():
        if plan.register:
            by_register.setdefault(plan.register.name, {})[position] = plan.register
    for name, writes in by_register.items():
        commit_guard()(switch.leader.state)
        try:
            await arrays.write_register(switch.leader, switch.deployment, name, list(writes.values()))
        except NotFoundError as error:
            for position in writes:
                batch.reject(position, GRPCError(Status.FAILED_PRECONDITION, str(error)))


async def read(switch: Switch, call: Call) -> None:
    """Entities are made only as fast as the controller takes them."""
    request = calls.parse(p4r.ReadRequest, await calls.receive_request(call))
    switch.require_device(request.device_id)
    if len(request.entities) > MOST_UPDATES:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A batch may have {MOST_UPDATES} entities.")
    version = switch.deployment.version
    reader = Reader(switch, version, (await switch.config(version)).pipeline)
    outcomes: list[GRPCError | None] = []
    response, size_bytes = p4r.ReadResponse(), 0
    for wanted in request.entities:
        try:
            kind, message = kind_of(wanted)
            async for entity in kind.read(reader, message):
                response.entities.append(entity)
                size_bytes += entity.ByteSize()
                if size_bytes > _RESPONSE_BYTES:
                    await calls.send(call, response)
                    response, size_bytes = p4r.ReadResponse(), 0
                if len(response.entities) % _PARTS_IN_A_STEP == 0:
                    await asyncio.sleep(0)
            outcomes.append(None)
        except GRPCError as error:
            outcomes.append(error.with_traceback(None))
        await asyncio.sleep(0)
    await calls.send(call, response)
    if any(outcomes):
        raise calls.batch_error(outcomes)
