"""Sets and gets the P4Runtime pipeline. Setting it submits a version with the same ports and demand.

A config that is saved and not yet committed is a version that a pause holds back, so it is as durable as any
other version.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, p4
from tasuki.control.compiling.pipeline_configs import program_in, with_config, with_settings
from tasuki.control.http.routes import submissions
from tasuki.control.p4runtime import framing
from tasuki.control.p4runtime.switch import TenantSwitch, binding, deposed_midway
from tasuki.errors import ConflictError
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.p4runtime.values import invalid
from tasuki.rollout import Situation, State, intent, version_key
from tasuki.rollout.intent import repeats
from tasuki.rollout.intent.edits import note_written_sets
from tasuki.rollout.model.inheritance import inheritance_of_next
from tasuki.rollout.reconciler import too_late
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call
from tasuki.writes import Repeatable

_Set = p4r.SetForwardingPipelineConfigRequest
_Get = p4r.GetForwardingPipelineConfigRequest
_TAKE_A_CONFIG = (_Set.VERIFY, _Set.VERIFY_AND_SAVE, _Set.VERIFY_AND_COMMIT, _Set.RECONCILE_AND_COMMIT)
_MESSAGE = "Set by a controller, over P4Runtime."
_SETTINGS_MESSAGE = "A controller has set a value set, or turned on a meter or a digest."
_CANNOT_RECONCILE = "The forwarding state cannot be preserved."
_STATE_CANNOT_STAY = DATA_LOSS, "entry_does_not_fit"
_POLL_S = 0.01
_CHECK_ACCESS_EVERY_S = 0.1
_BEGUN, _DONE = b"begun", b"done"


async def set_pipeline(switch: TenantSwitch, call: Call) -> None:
    """A commit is answered once the version is live."""
    request, config = await framing.take_apart(_Set, await calls.receive_request(call), "config")
    switch.require_device(request.device_id)
    repeatable = None if request.action == _Set.VERIFY else switch.repeatable(call, request, config)
    async with binding(switch.context, switch.found.name, repeatable, request.election_id):
        await _set_once(switch, call, request, config, repeatable)
    await calls.send(call, p4r.SetForwardingPipelineConfigResponse())


async def _set_once(
    switch: TenantSwitch,
    call: Call,
    request: p4r.SetForwardingPipelineConfigRequest,
    config: list[bytes],
    repeatable: Repeatable | None,
) -> None:
    name, age_s = switch.deployment.name, switch.age_s
    earlier = await switch.leader.entries.earlier_answer(name, repeatable, age_s=age_s)
    # A repeat of a finished request succeeds, whichever controller is the primary by now.
    if earlier and earlier.progress == _DONE:
        return
    switch.require_own(earlier)
    key = calls.header(call, calls.IDEMPOTENCY_KEY)
    try:
        await switch.require_primary(request)
    except GRPCError:
        if not (version := earlier.version if earlier else _version_made_by(switch, key, repeatable)):
            raise
        if request.action != _Set.VERIFY_AND_SAVE:
            await _see_commit_through(switch, version)
        return
    if request.action not in (*_TAKE_A_CONFIG, _Set.COMMIT):
        raise invalid("The request has no action.")
    if bool(config) != (request.action in _TAKE_A_CONFIG):
        raise invalid("COMMIT takes no config, and every other action needs one.")
    if repeatable:
        switch.leader.entries.require_unused(switch.deployment, repeatable)
    await _set(switch, request, b"".join(config), key, repeatable, has_begun=earlier is not None)


def _version_made_by(switch: TenantSwitch, key: str, repeatable: Repeatable | None) -> int | None:
    """Return the version that an earlier try of a request has had acknowledged, if any."""
    own_key = submissions.scoped_key(switch.context, key) or ""
    receipt = switch.leader.state.receipts.get(intent.receipt_key(switch.found.name, own_key))
    return receipt.version if receipt and repeatable and receipt.document == repeatable.request else None


async def _see_commit_through(switch: TenantSwitch, version: int) -> None:
    """Wait for a version that a former primary has committed. It may no longer end a pause."""
    if switch.deployment.paused and (switch.deployment.live_version or 0) < version:
        raise deposed_midway()
    await until_live(switch, version)


async def _set(
    switch: TenantSwitch,
    request: p4r.SetForwardingPipelineConfigRequest,
    config: bytes,
    key: str,
    repeatable: Repeatable | None,
    *,
    has_begun: bool,
) -> None:
    """Carry a request out.

    A request that `has_begun` was interrupted, and may have taken some of its steps.
    """

    async def note(progress: bytes) -> None:
        if repeatable:
            await switch.leader.entries.note_progress(switch.deployment, repeatable, progress)

    commits = request.action not in (_Set.VERIFY, _Set.VERIFY_AND_SAVE)
    with switch.controllers.changing():
        if request.action in _TAKE_A_CONFIG:
            submit = partial(_submit, switch, request, config, key, repeatable)
            try:  # The latest document is amended in the edit's own turn, so that it stays the latest.
                await (
                    submit()
                    if request.action == _Set.VERIFY
                    else switch.leader.in_edit_turn(switch.found.name, submit)
                )
            except api.RefusedError as refusal:
                if losses := [
                    f"{r.code}: {r.message}" for r in refusal.reasons if r.code in _STATE_CANNOT_STAY
                ]:
                    raise invalid(calls.shortened(" ".join([_CANNOT_RECONCILE, *losses]))) from None
                raise
        elif not has_begun:
            if not _has_a_saved_config(switch):
                raise GRPCError(Status.NOT_FOUND, "No config is saved.")
            await note(_BEGUN)
        if commits:
            await _resume(switch, repeatable)
    if commits:
        await until_live(switch, switch.deployment.version)
    await note(_DONE)


def _has_a_saved_config(switch: TenantSwitch) -> bool:
    """A held edit is none. Only a controller's config starts the counters afresh."""
    state, deployment = switch.leader.state, switch.deployment
    starts_afresh = state.target(deployment).build.counter_epoch > deployment.counter_epoch
    return deployment.paused and state.is_held(deployment) and starts_afresh


async def _submit(
    switch: TenantSwitch,
    request: p4r.SetForwardingPipelineConfigRequest,
    config: bytes,
    key: str,
    repeatable: Repeatable | None,
) -> None:
    context, leader, before = switch.context, switch.leader, switch.deployment
    origin = inheritance_of_next(leader.state, before, has_a_file=False).entries_of
    rewrite = partial(
        with_config,
        await leader.blobs.get(switch.document(before.version)),
        config,
        keep_entries=request.action == _Set.RECONCILE_AND_COMMIT,
        origin=await leader.blobs.get(switch.document(origin)) if origin < before.version else None,
    )
    now = leader.situation()
    try:
        async with asyncio.timeout(context.arrived_s + now.policy.answer_within_s - now.now_s):
            body = await leader.workers.run(rewrite, context.tenant)
    except TimeoutError:
        raise too_late(now.policy) from None
    switch.require_access()
    if request.action == _Set.VERIFY:
        await submissions.verify(context, before.name, body)
        return
    await submissions.submit_version(
        context,
        before.name,
        body,
        key or None,
        before.version,
        message=_MESSAGE,
        of=before.id,
        sent=repeatable.request if repeatable else None,
        pauses=request.action == _Set.VERIFY_AND_SAVE,
        clears_arrays=request.action != _Set.RECONCILE_AND_COMMIT,
        has_a_file=request.action != _Set.RECONCILE_AND_COMMIT,
    )


class HeldSettingsError(ConflictError):
    """The version with the settings is acknowledged, and a pause holds it back."""


def _settings_key(switch: TenantSwitch, repeatable: Repeatable) -> str:
    return f"{switch.found.id} {repeatable.name}"


def has_added_settings(switch: TenantSwitch, repeatable: Repeatable) -> bool:
    return _version_made_by(switch, _settings_key(switch, repeatable), repeatable) is not None


async def add_settings(
    switch: TenantSwitch,
    settings: p4.Settings,
    repeatable: Repeatable | None,
    confirm: Callable[[], Awaitable[None]],
) -> None:
    """Submit the same program with more settings, and its entries kept. Return once only that version serves.

    A write must fit every version that serves, and the earlier ones lack the tables that settings add.
    A repeat makes no second version, which could undo what others have set since.

    A value set's members go by position, so `confirm` must raise unless they suit the latest version.
    """
    context, leader = switch.context, switch.leader

    async def amend_latest() -> None:
        before = switch.deployment
        if settings.value_sets:
            await confirm()
        amend = partial(with_settings, await leader.blobs.get(switch.document(before.version)), settings)
        body = await leader.workers.run(amend, context.tenant)
        if body is not None:
            _require_unpaused(switch)
            key, sent = (
                (_settings_key(switch, repeatable), repeatable.request) if repeatable else (None, None)
            )
            await submissions.submit_version(
                context,
                before.name,
                body,
                key,
                before.version,
                message=_SETTINGS_MESSAGE,
                of=before.id,
                sent=sent,
                has_a_file=False,
                amends=True,
            )
        elif settings.value_sets and not (before.paused and leader.state.is_held(before)):
            await leader.change(partial(note_written_sets, before, settings.value_sets.keys()))

    async with switch.controllers.settings_turn:
        await leader.in_edit_turn(switch.found.name, amend_latest)
        version = switch.deployment.version
        while leader.entries.oldest_version(switch.found.id) < version:
            _require_unpaused(switch, HeldSettingsError if _has_settings_to_come(switch) else ConflictError)
            await asyncio.sleep(_POLL_S)
            switch.require_access()
        await until_live(switch, version)


def _has_settings_to_come(switch: TenantSwitch) -> bool:
    """Say whether a version that `add_settings` made, perhaps for an earlier leader, may not be live yet."""
    deployment, versions = switch.deployment, switch.leader.state.versions
    oldest = switch.leader.entries.oldest_version(deployment.id)
    coming = (versions.get(version_key(deployment.id, n + 1)) for n in range(oldest, deployment.version))
    return any(version and version.message == _SETTINGS_MESSAGE for version in coming)


def _require_unpaused(switch: TenantSwitch, error: type[ConflictError] = ConflictError) -> None:
    if switch.deployment.paused:
        raise error(f"The rollouts of {switch.found.name} are paused.")


async def _resume(switch: TenantSwitch, repeatable: Repeatable | None) -> None:
    """Resume a paused rollout.

    The request is recorded even if it changes nothing, so that its repeat cannot undo what others have done
    since.
    """
    deployment, author = switch.deployment, switch.context.caller.name

    def decide(now: Situation) -> State:
        present = now.state.deployments.get(deployment.id)
        if present is None or present.target is None or not present.paused:
            return now.state
        return intent.pause(now, deployment.name, author, paused=False)

    keyed = None
    if repeatable:
        keyed = repeats.Keyed(author, f"{deployment.id} {repeatable.name} pause", repeatable.request)
    change = partial(switch.leader.change, partial(repeats.once, keyed, decide))
    # An edit that began under the pause takes over the registers of the version that serves.
    await switch.leader.in_edit_turn(deployment.name, change)


async def until_live(switch: TenantSwitch, version: int) -> None:
    def is_live() -> bool:
        return (switch.deployment.live_version or 0) >= version

    while not is_live():
        await switch.leader.watches.until(is_live, at_most_s=_CHECK_ACCESS_EVERY_S)
        switch.require_access()


async def get_pipeline(switch: TenantSwitch, call: Call) -> None:
    request = calls.parse(_Get, await calls.receive_request(call))
    switch.require_device(request.device_id)
    if request.response_type not in _Get.ResponseType.values():
        raise invalid("The request's response_type is none that P4Runtime has.")
    version, shown, p4info = switch.deployment.version, p4r.ForwardingPipelineConfig(), b""
    config = await switch.config(version)
    if config.cookie is not None:
        shown.cookie.cookie = config.cookie
    if request.response_type in (_Get.ALL, _Get.P4INFO_AND_COOKIE):
        p4info = framing.as_field(p4r.ForwardingPipelineConfig, "p4info", config.pipeline.p4info)
    if request.response_type in (_Get.ALL, _Get.DEVICE_CONFIG_AND_COOKIE):
        body = await switch.leader.blobs.get(switch.document(version))
        reading = partial(program_in, body)
        shown.p4_device_config = await switch.leader.workers.run(reading, switch.context.tenant)
    encoded = p4info + shown.SerializeToString()
    await calls.send_answer(
        call, framing.as_field(p4r.GetForwardingPipelineConfigResponse, "config", encoded)
    )
