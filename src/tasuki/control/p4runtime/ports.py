"""The little of gNMI by which a controller finds a switch's ports: each interface's index and status.

A port is always up. When its endpoint cannot be reached, the packets for it are counted as `no_path`.
"""

import itertools
import time
from collections.abc import Iterable, Iterator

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
    wanted = _wanted(request.prefix, request.path)
    del request  # Its caller may be slow to take the answer.
    await calls.send_answer(call, gnmi.GetResponse(notification=[_leaves(_ports(switch), wanted)]))


async def subscribe(switch: Switch, call: Call) -> None:
    """Send the present values, and to a stream then the ports that edits add and remove."""
    request = calls.parse(gnmi.SubscribeRequest, await calls.receive_request(call)).subscribe
    if request.mode == request.POLL:
        raise GRPCError(Status.UNIMPLEMENTED, "Subscribe once, or as a stream.")
    wanted = _wanted(request.prefix, [subscription.path for subscription in request.subscription])
    is_a_stream, updates_only, ports = request.mode == request.STREAM, request.updates_only, _ports(switch)
    del request
    if not updates_only:
        await calls.send(call, gnmi.SubscribeResponse(update=_leaves(ports, wanted)))
    await calls.send(call, gnmi.SubscribeResponse(sync_response=True))
    while is_a_stream:
        await switch.watch_access_briefly()
        before, ports = ports, _ports(switch)
        for news in _changes(before, ports, wanted):
            await calls.send(call, gnmi.SubscribeResponse(update=news))


def _ports(switch: Switch) -> frozenset[int]:
    release = switch.serving or switch.leader.state.target(switch.deployment)
    return frozenset(port.port for port in release.chain.service.host_ports)


def _wanted(prefix: gnmi.Path, paths: Iterable[gnmi.Path]) -> set[int]:
    """Return the paths' hashes, which is all that a call that lasts need keep of them."""
    wanted, first_steps = set(), _steps(prefix.elem[:_DEPTH])
    for asked in itertools.islice(paths, _MOST_PATHS):
        if len(prefix.elem) + len(asked.elem) <= _DEPTH:  # Nothing lies below a leaf.
            wanted.add(hash(first_steps + _steps(asked.elem)))
    return wanted


def _changes(before: frozenset[int], after: frozenset[int], wanted: set[int]) -> Iterator[gnmi.Notification]:
    """A port goes down before it is deleted, since a controller may watch only its status."""
    if (gone := _leaves(before - after, wanted, status="DOWN")).update:
        yield gone
        yield gnmi.Notification(timestamp=time.time_ns(), delete=[update.path for update in gone.update])
    if (added := _leaves(after - before, wanted)).update:
        yield added


def _leaves(ports: frozenset[int], wanted: set[int], status: str = "UP") -> gnmi.Notification:
    """Return those of some ports' leaves that lie at or below any wanted path."""
    notification = gnmi.Notification(timestamp=time.time_ns())
    for port in sorted(ports):
        name = f"port{port}"
        values = {
            "name": gnmi.TypedValue(string_val=name),
            "ifindex": gnmi.TypedValue(uint_val=port),
            "oper-status": gnmi.TypedValue(string_val=status),
        }
        for leaf, value in values.items():
            path = [gnmi.PathElem(name=step) for step in ("interfaces", "interface", "state", leaf)]
            of_any_port = _steps(path)
            path[1].key["name"] = name
            if any(
                hash(steps[:depth]) in wanted
                for steps in (of_any_port, _steps(path))
                for depth in range(_DEPTH + 1)
            ):
                notification.update.add(path=gnmi.Path(elem=path), val=value)
    return notification


def _steps(path: Iterable[gnmi.PathElem]) -> tuple[tuple[str, str], ...]:
    """Return each element's name, with the interface that it asks for or else `*`."""
    return tuple((element.name, element.key.get("name", "*")) for element in path)
