"""A deployment's ports as gNMI shows them: three leaves of each interface, and the paths to the leaves.

A port is always up. When its endpoint cannot be reached, the packets for it are counted as `no_path`.
"""

import re
import time
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache

from finsy.proto import gnmi
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4runtime.values import invalid

MOST_PATHS = 1024
ENCODINGS = (gnmi.Encoding.JSON, gnmi.Encoding.PROTO, gnmi.Encoding.JSON_IETF)
"""Every value is a leaf's, and so is a scalar in each of these."""
MODEL = "openconfig-interfaces"
INDEX, STATUS = "ifindex", "oper-status"

_BRANCH = ("interfaces", "interface", "state")
_LEAVES = ("name", INDEX, STATUS)
_MOST_ELEMENTS, _LONGEST_TARGET = 16, 255
_PORT_NAME = re.compile(r"port(0|[1-9][0-9]{0,8})")
_NO_PORT = -1


@dataclass(frozen=True, slots=True)
class Selection:
    """What one path asks for: some leaves of one port, or of all if `port` is None."""

    leaves: tuple[str, ...]
    port: int | None
    target: str = ""

    def among(self, ports: frozenset[int]) -> frozenset[int]:
        return ports if self.port is None else ports & {self.port}

    def values(self, ports: Collection[int], *, status: str = "UP") -> gnmi.Notification:
        news = self._notification()
        news.MergeFromString(
            b"".join(_encoded_update(port, leaf, status) for port in sorted(ports) for leaf in self.leaves)
        )
        return news

    def deletion(self, ports: Collection[int]) -> gnmi.Notification:
        news = self._notification()
        news.delete.extend(update.path for update in self.values(ports).update)
        return news

    def _notification(self) -> gnmi.Notification:
        prefix = gnmi.Path(target=self.target) if self.target else None
        return gnmi.Notification(timestamp=time.time_ns(), prefix=prefix)


def select(prefix: gnmi.Path, paths: Sequence[gnmi.Path], encoding: int) -> list[Selection]:
    """Raises for any path that can match no leaf."""
    if encoding not in ENCODINGS:
        raise _unimplemented("The encodings are JSON, JSON_IETF and PROTO.")
    if len(paths) > MOST_PATHS:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A call may have {MOST_PATHS} paths.")
    if len(prefix.target) > _LONGEST_TARGET:
        raise invalid(f"A target may have {_LONGEST_TARGET} characters.")
    return [_selection(prefix, path) for path in paths]


def _selection(prefix: gnmi.Path, path: gnmi.Path) -> Selection:
    if len(prefix.elem) + len(path.elem) > _MOST_ELEMENTS:
        raise invalid(f"A path may have {_MOST_ELEMENTS} elements.")
    if any(each.element and not each.elem for each in (prefix, path)):
        raise _unimplemented("Give a path as `elem`. The deprecated `element` is not read.")
    elements = [*prefix.elem, *path.elem]
    if not all(element.name for element in elements):
        raise invalid("An element of a path has no name.")
    is_known = all(each.origin in ("", "openconfig", MODEL) for each in (prefix, path))
    leaves = tuple(leaf for leaf in _LEAVES if is_known and _leads_to(elements, (*_BRANCH, leaf)))
    if not leaves:
        known = f"/{'/'.join(_BRANCH)}/ with {', '.join(_LEAVES)}"
        raise _unimplemented(f"A path matches none of this switch's, which are {known}.")
    name = next((element.key["name"] for element in elements if element.key), "*")
    port = None if name == "*" else int(found[1]) if (found := _PORT_NAME.fullmatch(name)) else _NO_PORT
    return Selection(leaves, port, prefix.target)


def _leads_to(elements: Iterable[gnmi.PathElem], leaf: Sequence[str]) -> bool:
    """Say whether a path names a leaf, or anything above it.

    `depths` are the depths that it may have reached.
    """
    depths = {0}
    for element in elements:
        name = element.name.removeprefix(f"{MODEL}:")
        if name == "..." and not element.key:
            depths = set(range(min(depths, default=len(leaf) + 1), len(leaf) + 1))
            continue
        if element.key:
            is_a_name = len(element.key) == 1 and "name" in element.key
            depths &= {leaf.index("interface")} if is_a_name else set()
        depths = {depth + 1 for depth in depths if depth < len(leaf) and name in ("*", leaf[depth])}
    return bool(depths)


@lru_cache(maxsize=4096)
def _encoded_update(port: int, leaf: str, status: str) -> bytes:
    """Encode a notification with just one update. Joined encodings decode as one, with all their updates."""
    path, name = gnmi.Path(elem=[gnmi.PathElem(name=step) for step in (*_BRANCH, leaf)]), f"port{port}"
    path.elem[_BRANCH.index("interface")].key["name"] = name
    if leaf == INDEX:
        value = gnmi.TypedValue(uint_val=port)
    else:
        value = gnmi.TypedValue(string_val=status if leaf == STATUS else name)
    return bytes(gnmi.Notification(update=[gnmi.Update(path=path, val=value)]).SerializeToString())


def port_in(path: gnmi.Path) -> int:
    """Return the number of the port whose leaf this is."""
    return int(path.elem[_BRANCH.index("interface")].key["name"].removeprefix("port"))


def _unimplemented(message: str) -> GRPCError:
    return GRPCError(Status.UNIMPLEMENTED, message)
