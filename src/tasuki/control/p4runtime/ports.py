"""The gNMI calls by which a controller finds a switch's ports."""

from finsy.proto import gnmi
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.p4runtime import interfaces
from tasuki.wire.p4runtime import calls, subscriptions
from tasuki.wire.p4runtime.calls import Call

_GNMI_VERSION = "0.10.0"
_MOST_VALUES = 1 << 14


async def capabilities(_switch: TenantSwitch, call: Call) -> None:
    calls.parse(gnmi.CapabilityRequest, await calls.receive_request(call))
    model = gnmi.ModelData(name=interfaces.MODEL, organization="OpenConfig working group")
    response = gnmi.CapabilityResponse(
        supported_models=[model], supported_encodings=interfaces.ENCODINGS, gNMI_version=_GNMI_VERSION
    )
    await calls.send(call, response)


async def get(switch: TenantSwitch, call: Call) -> None:
    request = calls.parse(gnmi.GetRequest, await calls.receive_request(call))
    selections = interfaces.select(request.prefix, request.path or [gnmi.Path()], request.encoding)
    if request.type == gnmi.GetRequest.CONFIG:
        raise GRPCError(Status.NOT_FOUND, "Ports have only state. They are configured in the deployment.")
    del request  # Free the request now, since the caller may be slow to take the answer.
    ports = _ports(switch)
    found = [(selection, selection.among(ports)) for selection in selections]
    if not all(selected for _, selected in found):
        raise GRPCError(Status.NOT_FOUND, "A path names an interface that is none of the ports.")
    if sum(len(selection.leaves) * len(selected) for selection, selected in found) > _MOST_VALUES:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A Get may ask for {_MOST_VALUES} values.")
    notifications = (selection.values(selected) for selection, selected in found)
    await calls.send_answer(call, gnmi.GetResponse(notification=notifications).SerializeToString())


async def subscribe(switch: TenantSwitch, call: Call) -> None:
    async def keep_current(ports: subscriptions.PortNumbers) -> None:
        while True:
            ports.note(_ports(switch))
            await switch.watch_access_briefly()

    await subscriptions.serve(call, keep_current)


def _ports(switch: TenantSwitch) -> frozenset[int]:
    release = switch.serving or switch.leader.state.target(switch.deployment)
    return frozenset(port.port for port in release.chain.service.host_ports)
