"""The little of gNMI by which a controller finds a switch's ports: each interface's index and status.

A port is always up. When its endpoint cannot be reached, the packets for it are counted as `no_path`.
"""

import itertools
import time
from collections.abc import Iterable

from finsy.proto import gnmi
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime.switch import Switch
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call

_MOST_PATHS = 1024


async def get(switch: Switch, call: Call) -> None:
    request = calls.parse(gnmi.GetRequest, await calls.receive_request(call))
    await calls.send(call, gnmi.GetResponse(notification=[_leaves(switch, request.prefix, request.path)]))


async def subscribe(switch: Switch, call: Call) -> None:
    """Send the present values. They never change, so nothing follows."""
    wanted = calls.parse(gnmi.SubscribeRequest, await calls.receive_request(call)).subscribe
    if wanted.mode == wanted.POLL:
        raise GRPCError(Status.UNIMPLEMENTED, "Subscribe once, or as a stream.")
    leaves = _leaves(switch, wanted.prefix, [subscription.path for subscription in wanted.subscription])
    if not wanted.updates_only:
        await calls.send(call, gnmi.SubscribeResponse(update=leaves))
    await calls.send(call, gnmi.SubscribeResponse(sync_response=True))
    if wanted.mode == wanted.STREAM:
        await switch.watch_access()


def _leaves(switch: Switch, prefix: gnmi.Path, paths: Iterable[gnmi.Path]) -> gnmi.Notification:
    """Return the leaves at or below any of the paths."""
    wanted = {_steps([*prefix.elem, *path.elem]) for path in itertools.islice(paths, _MOST_PATHS)}
    notification = gnmi.Notification(timestamp=time.time_ns())
    for port in switch.leader.state.target(switch.deployment).chain.service.host_ports:
        name = f"port{port.port}"
        values = {
            "name": gnmi.TypedValue(string_val=name),
            "ifindex": gnmi.TypedValue(uint_val=port.port),
            "oper-status": gnmi.TypedValue(string_val="UP"),
        }
        for leaf, value in values.items():
            path = [gnmi.PathElem(name=step) for step in ("interfaces", "interface", "state", leaf)]
            of_any_port = _steps(path)
            path[1].key["name"] = name
            if any(steps[:depth] in wanted for steps in (of_any_port, _steps(path)) for depth in range(5)):
                notification.update.add(path=gnmi.Path(elem=path), val=value)
    return notification


def _steps(path: Iterable[gnmi.PathElem]) -> tuple[tuple[str, str], ...]:
    """Return each element's name, with the interface that it asks for or else `*`."""
    return tuple((element.name, element.key.get("name", "*")) for element in path)
