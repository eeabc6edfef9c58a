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
_DEPTH = 4


async def get(switch: Switch, call: Call) -> None:
    request = calls.parse(gnmi.GetRequest, await calls.receive_request(call))
    leaves = _leaves(switch, request.prefix, request.path)
    del request  # Its caller may be slow to take the answer.
    await calls.send(call, gnmi.GetResponse(notification=[leaves]))


async def subscribe(switch: Switch, call: Call) -> None:
    """Send the present values. They never change, so nothing follows."""
    if await _send_present_values(switch, call) == gnmi.SubscriptionList.STREAM:
        await switch.watch_access()


async def _send_present_values(switch: Switch, call: Call) -> int:
    """Return the subscription's mode, which is all of its request that a call that lasts need keep."""
    wanted = calls.parse(gnmi.SubscribeRequest, await calls.receive_request(call)).subscribe
    if wanted.mode == wanted.POLL:
        raise GRPCError(Status.UNIMPLEMENTED, "Subscribe once, or as a stream.")
    leaves = _leaves(switch, wanted.prefix, [subscription.path for subscription in wanted.subscription])
    mode, updates_only = wanted.mode, wanted.updates_only
    del wanted  # Its caller may be slow to take the answer.
    if not updates_only:
        await calls.send(call, gnmi.SubscribeResponse(update=leaves))
    await calls.send(call, gnmi.SubscribeResponse(sync_response=True))
    return int(mode)


def _leaves(switch: Switch, prefix: gnmi.Path, paths: Iterable[gnmi.Path]) -> gnmi.Notification:
    """Return the leaves at or below any of the paths."""
    wanted, first_steps = set(), _steps(prefix.elem[:_DEPTH])
    for asked in itertools.islice(paths, _MOST_PATHS):
        if len(prefix.elem) + len(asked.elem) <= _DEPTH:  # Nothing lies below a leaf.
            wanted.add(first_steps + _steps(asked.elem))
    notification = gnmi.Notification(timestamp=time.time_ns())
    release = switch.serving or switch.leader.state.target(switch.deployment)
    for port in release.chain.service.host_ports:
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
            if any(
                steps[:depth] in wanted
                for steps in (of_any_port, _steps(path))
                for depth in range(_DEPTH + 1)
            ):
                notification.update.add(path=gnmi.Path(elem=path), val=value)
    return notification


def _steps(path: Iterable[gnmi.PathElem]) -> tuple[tuple[str, str], ...]:
    """Return each element's name, with the interface that it asks for or else `*`."""
    return tuple((element.name, element.key.get("name", "*")) for element in path)
