"""A deployment's `tests`: packets, and what must become of them. A vectors file is one such list."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec

from tasuki.errors import InputError
from tasuki.net import frames
from tasuki.p4 import DROP_PORT
from tasuki.p4.faults import ErrorContext, Value, shown, unknown

MOST_TESTS = 10_000
_COUNTER_BYTES = 4

_PortNumber = Annotated[int, msgspec.Meta(ge=0, lt=DROP_PORT)]


@dataclass(frozen=True, slots=True)
class PacketTest:
    """A copy of the packet must leave by each of `out_ports`, with the bytes `out` and the `fields`.

    If `is_exhaustive`, no other copy may leave, so a drop is an exhaustive test with no `out_ports`.
    `label` names the test in messages, and `unchecked_bytes` of `out` may hold anything.
    """

    label: str
    port: int
    frame: bytes
    out_ports: tuple[int, ...]
    is_exhaustive: bool
    out: bytes | None
    unchecked_bytes: range
    fields: Mapping[str, Value]
    keep_registers: bool


class _Test(msgspec.Struct):
    port: _PortNumber
    name: str | int | float | None = None
    frame: str | None = msgspec.field(name="in", default=None)
    src: str | None = None
    dst: str | None = None
    tcp: bool | None = None
    keep_registers: bool | None = None
    drop: bool | None = None
    out_port: _PortNumber | list[_PortNumber] | None = None
    out: str | msgspec.UnsetType | None = msgspec.UNSET
    fields: dict[str, Value] | None = None


class _PacketsFile(msgspec.Struct):
    packets: Annotated[list[Any], msgspec.Meta(max_length=MOST_TESTS)]
    counter_at: Annotated[int, msgspec.Meta(ge=0, le=0xFFFF)] | None = None
    counter_is_shared: bool = False
    paddable: bool | None = None


def read_tests(written: object, source: str = "tests") -> list[PacketTest]:
    """Read a parsed list of tests, or an object that has one under `packets`. Errors name the `source`."""
    with ErrorContext(source):
        if not isinstance(written, list | dict):
            raise InputError("give a list of tests, or an object that has one under `packets`")
        file: _PacketsFile = _convert(
            {"packets": written} if isinstance(written, list) else written, _PacketsFile
        )
        unchecked_bytes = range(0)
        if file.counter_is_shared and file.counter_at is not None:
            unchecked_bytes = range(file.counter_at, file.counter_at + _COUNTER_BYTES)
        tests = []
        for number, keys in enumerate(file.packets, 1):
            name = keys.get("name") if isinstance(keys, dict) else None
            label = f"test {number}" if name is None else f"test {number}, {shown(str(name))}"
            with ErrorContext(label):
                tests.append(_read_test(_convert(keys, _Test), label, unchecked_bytes))
        return tests


def _convert(keys: object, shape: type[msgspec.Struct]) -> Any:
    for key in keys if isinstance(keys, dict) else ():
        if key not in shape.__struct_encode_fields__:
            raise unknown("key", key, shape.__struct_encode_fields__)
    try:
        return msgspec.convert(keys, shape)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise InputError(str(error).replace(" - at `$.", " in `")[:500]) from None


def _read_test(test: _Test, label: str, unchecked_bytes: range) -> PacketTest:
    out_ports = (test.out_port,) if isinstance(test.out_port, int) else tuple(test.out_port or ())
    is_a_drop = test.drop or test.out is None
    if is_a_drop and (out_ports or test.fields or test.out or test.drop is False):
        raise InputError("it expects a drop, by `drop: true` or `out: null`, and also that the packet leaves")
    if not (is_a_drop or out_ports):
        raise InputError("say what must become of the packet: `out_port: N`, or `drop: true`")
    return PacketTest(
        label,
        test.port,
        _frame_of(test),
        out_ports,
        is_exhaustive=not isinstance(test.out_port, int),
        out=_from_hex(test.out, "out") if isinstance(test.out, str) else None,
        unchecked_bytes=unchecked_bytes,
        fields=test.fields or {},
        keep_registers=bool(test.keep_registers),
    )


def _frame_of(test: _Test) -> bytes:
    if test.frame and (test.src, test.dst, test.tcp) == (None, None, None):
        return _from_hex(test.frame, "in")
    if test.frame is None and test.dst is not None:
        return frames.build(test.src, test.dst, tcp=bool(test.tcp))
    raise InputError("give the packet either as `in`, in hex, or by `dst`, with optional `src` and `tcp`")


def _from_hex(digits: str, key: str) -> bytes:
    try:
        frame = bytes.fromhex(digits)
    except ValueError:
        raise InputError(f"`{key}` must be pairs of hex digits") from None
    if len(frame) > frames.LONGEST_BYTES:
        raise InputError(f"`{key}` has {len(frame):,} bytes, and a frame may have {frames.LONGEST_BYTES:,}")
    return frame
