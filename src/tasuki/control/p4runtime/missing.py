"""Turns down a change to a deployment that is not there, so that no copy of the call changes a later one."""

from finsy.proto import p4r

from tasuki.control.http.access import RequestContext
from tasuki.control.p4runtime import framing
from tasuki.control.p4runtime.switch import TenantSwitch, binding
from tasuki.errors import UnavailableError
from tasuki.wire.p4runtime import calls
from tasuki.writes import Repeatable


async def turn_down_call(context: RequestContext, name: str, call: calls.Call, *, is_a_write: bool) -> None:
    """As `turn_down`, for a Write or a SetForwardingPipelineConfig whose request has not been read yet."""
    encoded = await calls.receive_request(call)
    request: p4r.WriteRequest | p4r.SetForwardingPipelineConfigRequest
    if is_a_write:
        request, parts = await framing.take_apart(p4r.WriteRequest, encoded, "updates")
    else:
        request, parts = await framing.take_apart(p4r.SetForwardingPipelineConfigRequest, encoded, "config")
    await turn_down(context, name, TenantSwitch.repeatable(call, request, parts), request.election_id)


async def turn_down(
    context: RequestContext, name: str, repeatable: Repeatable | None, election_id: p4r.Uint128
) -> None:
    """Raise `NotFoundError`, once that is the durable answer for a call's key. Return if it has no key."""
    if repeatable is None:
        return
    async with binding(context, context.full_name(name), repeatable, election_id):
        context.find(name)
        # A copy may have changed the new deployment already, so the outcome stays open.
        raise UnavailableError(f"{name} was made while this call was under way. Send it again.")
