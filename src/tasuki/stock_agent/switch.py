"""One stock switch, driven by standard P4Runtime: a pipeline, rows, and frames on its CPU port."""

import itertools
import secrets
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NoReturn

import grpc
import structlog
from finsy.proto import p4i, p4r, p4r_grpc

from tasuki import p4, stock
from tasuki.emulator.engine import note_progress
from tasuki.errors import InputError
from tasuki.fabric import StockSwitch
from tasuki.stock import HEADER_BYTES, LinkHeader, SwitchOrder
from tasuki.stock.base import CPU_PORT, FLUSHED
from tasuki.stock.memory import WORD_BYTES
from tasuki.stock_agent.stream import SwitchStream
from tasuki.wire.p4runtime import service

# BMv2 drops what comes to a queue of 64 packets. So bursts stay well below that, here and on later switches.
_WINDOW, _MOST_PPS = 16, 3000
_FIRST_RETRY_S, _LAST_RETRY_S = 0.1, 2.0
_FIRST_BID_BITS = 48
"""A switch refuses an election id that is in use, as an earlier agent's may still be. So each draws one."""
_CHANNEL = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
)

TableRow = tuple[str, p4.Entry]

log = structlog.get_logger()


class DrivenSwitch:
    """`frames` has what the switch has given the agent, in order. `ring` is called whenever it grows.

    Making one waits for the switch, and empties it. `give_up` ends the process. Nothing here has a deadline,
    since a switch that is only paused still has its registers. `pid` is 0 if the switch's process is unknown.
    """

    def __init__(
        self, where: StockSwitch, ring: Callable[[], None], give_up: Callable[[str], NoReturn]
    ) -> None:
        self.frames: deque[tuple[LinkHeader, bytes]] = deque()
        self._ring, self._give_up = ring, give_up
        self._who: dict[str, Any] = {"device_id": where.device_id}
        self._serials = itertools.count(1)
        self._serial, self._answers = 0, dict[int, int]()
        self._is_primary = False
        self._unsettled, self._next_window_s = 0, 0.0
        self._channel = grpc.insecure_channel(where.address, _CHANNEL)
        self._stub = p4r_grpc.P4RuntimeStub(self._channel)
        log.info("waiting for the stock switch", address=where.address)
        grpc.channel_ready_future(self._channel).result()
        self._stream = SwitchStream(where.address, service.STREAM.path, self._hear)
        self.fileno, self.pid = self._stream.fileno, self._stream.server_pid
        self._bid(1 + secrets.randbits(_FIRST_BID_BITS))
        while not self._is_primary:
            self.exchange(None)
        self.load(stock.link({}))
        log.info("waiting for an answer on the switch's CPU port", needs=f"--cpu-port {CPU_PORT}")
        self.flush(())

    def close(self) -> None:
        self._stream.close()
        self._channel.close()

    def exchange(self, timeout_s: float | None = 0) -> bool:
        """Send the frames that wait, and take those that have come. Say whether anything came in time."""
        self.send()
        try:
            return self._stream.receive(timeout_s)
        except OSError as error:
            self._give_up(str(error))

    def send(self) -> None:
        try:
            self._stream.flush()
        except OSError as error:
            self._give_up(str(error))

    def _bid(self, election_id: int) -> None:
        high, low = divmod(election_id, 1 << 64)
        self._who["election_id"] = p4r.Uint128(high=high, low=low)
        bid = p4r.StreamMessageRequest(arbitration=p4r.MasterArbitrationUpdate(**self._who))
        self._stream.put(bid.SerializeToString())

    def _hear(self, encoded: bytes) -> None:
        message = p4r.StreamMessageResponse.FromString(encoded)
        if message.HasField("packet"):
            frame = message.packet.payload
            header, body = LinkHeader.of(frame), frame[HEADER_BYTES:]
            if header.order != SwitchOrder.READ:
                self.frames.append((header, body))
                self._ring()
            elif header.note == self._serial:
                self._answers[header.revision] = int.from_bytes(body)
        elif message.HasField("arbitration") and not message.arbitration.status.code:
            self._is_primary = True
        elif message.HasField("arbitration") and not self._is_primary:
            highest = message.arbitration.election_id
            self._bid((highest.high << 64 | highest.low) + 1)
        else:
            self._give_up(f"the switch said: {message}")

    # The pipeline and its rows

    def load(self, linked: stock.Linked) -> None:
        """Reprogram the switch, which empties it. Raises `InputError` if it rejects the program."""
        info = stock.p4info_of(linked.program)
        config = p4r.ForwardingPipelineConfig(p4info=info, p4_device_config=linked.dump())
        action = p4r.SetForwardingPipelineConfigRequest.VERIFY_AND_COMMIT
        try:
            self._stub.SetForwardingPipelineConfig(
                p4r.SetForwardingPipelineConfigRequest(action=action, config=config, **self._who)
            )
        except grpc.RpcError as error:
            if not linked.segments:
                self._give_up(error.details())
            self.load(stock.link({}))
            raise InputError(f"The stock switch rejected the program: {error.details()}") from error
        self.linked = linked
        self._tables = {table.preamble.name: table for table in info.tables}
        self._actions = {action.preamble.name: action.preamble.id for action in info.actions}

    def write(self, kind: p4r.Update.Type.ValueType, rows: Sequence[TableRow]) -> None:
        """As `try_to_write`, for rows without which no tenant is served."""
        try:
            self.try_to_write(kind, rows)
        except InputError as error:
            self._give_up(str(error))

    def try_to_write(self, kind: p4r.Update.Type.ValueType, rows: Sequence[TableRow]) -> None:
        """Insert, modify or delete rows, once the frames that were sent before have passed ingress.

        Raises `InputError` if the switch rejects some. It has then written the others.
        """
        if not rows:
            return
        self.settle()
        self.send()
        request = p4r.WriteRequest(**self._who)
        for name, row in rows:
            entry, table = request.updates.add(type=kind).entity.table_entry, self._tables[name]
            entry.table_id, entry.priority = table.preamble.id, row.priority
            for key, match in zip(table.match_fields, row.match, strict=True):
                _add_match(entry, key, match)
            if kind != p4r.Update.DELETE:
                entry.action.action.action_id = self._actions[row.calls[0].action]
                for number, argument in enumerate(row.calls[0].arguments, 1):
                    entry.action.action.params.add(param_id=number, value=_octets(argument))
        try:
            self._stub.Write(request)
        except grpc.RpcError as error:
            details = f"{error.details()} {error.trailing_metadata()}"
            if error.code() != grpc.StatusCode.UNKNOWN:  # P4Runtime's code for errors of single updates.
                self._give_up(f"a write failed, so its rows are unknown: {details}")
            raise InputError(f"The stock switch rejected rows of {rows[0][0]}: {details}") from error

    # Frames

    def order(self, header: LinkHeader, body: bytes = b"") -> None:
        """Queue a frame until the next `send`, or the next wait."""
        # Until an entry has closed, it may admit packets and give them back to the agent.
        self._unsettled += header.order is SwitchOrder.SET
        request = p4r.StreamMessageRequest()
        request.packet.payload = header.pack() + body
        self._stream.put(request.SerializeToString())

    def inject(self, header: LinkHeader, packet: bytes) -> None:
        """Send a tenant's packet. This waits if many have just been sent."""
        if self._unsettled >= _WINDOW:
            self.settle()
            time.sleep(max(self._next_window_s - time.monotonic(), 0))
            self._next_window_s = time.monotonic() + _WINDOW / _MOST_PPS
        self._unsettled += 1
        self.order(header, packet)

    def settle(self) -> None:
        """Return once all injected packets and `SET` orders have passed ingress.

        The packets that the switch has given the agent until then are in `frames`.
        """
        if self._unsettled:
            self.read([FLUSHED.first_word])

    def flush(self, ports: Collection[int]) -> None:
        """Return once all packets that have passed ingress have passed egress too, or have been dropped."""
        note, waiting, wait_s = next(self._serials) % (1 << FLUSHED.bits), list(ports), 0.001
        while True:
            for port in waiting:
                self.order(LinkHeader(order=SwitchOrder.FLUSH, port=port, note=note))
            (word,) = self.read([FLUSHED.first_word]).values()
            if not (waiting := [port for port in waiting if FLUSHED.cell(word, port) != note]):
                return
            time.sleep(wait_s := min(2 * wait_s, _LAST_RETRY_S))

    def read(self, words: Iterable[int]) -> dict[int, int]:
        """Return the contents of some words of memory. This also settles."""
        wanted, self._serial, self._answers = list(words), next(self._serials) % (1 << FLUSHED.bits), {}
        for start in range(0, len(wanted), _WINDOW):
            window, wait_s = set(wanted[start : start + _WINDOW]), _FIRST_RETRY_S
            while missing := window.difference(self._answers):  # A full queue loses answers.
                for at in sorted(missing):
                    self.order(LinkHeader(order=SwitchOrder.READ, revision=at, note=self._serial))
                again_s, wait_s = time.monotonic() + wait_s, min(2 * wait_s, _LAST_RETRY_S)
                while missing.difference(self._answers) and (left_s := again_s - time.monotonic()) > 0:
                    self.exchange(left_s)
            self._unsettled = 0
            note_progress()
        return self._answers

    def store(self, at: int, word: int) -> None:
        self.order(LinkHeader(order=SwitchOrder.WRITE, revision=at), word.to_bytes(WORD_BYTES))


def _add_match(entry: p4r.TableEntry, key: p4i.MatchField, match: p4.Match) -> None:
    """P4Runtime wants a key left out if it matches everything.

    A range's bounds have the key's full width. BMv2's server takes the width from them, and so would reject
    the shortest forms of 0 and 255 as a range that matches everything.
    """
    if isinstance(match, p4.Range):
        if match.low or match.high < (1 << key.bitwidth) - 1:
            bounds = entry.match.add(field_id=key.id).range
            width_bytes = -(-key.bitwidth // 8)
            bounds.low, bounds.high = match.low.to_bytes(width_bytes), match.high.to_bytes(width_bytes)
    elif key.match_type == key.EXACT:
        entry.match.add(field_id=key.id).exact.value = _octets(match.value)
    elif match.mask:
        ternary = entry.match.add(field_id=key.id).ternary
        ternary.value, ternary.mask = _octets(match.value), _octets(match.mask)


def _octets(value: int) -> bytes:
    return value.to_bytes(max(1, -(-value.bit_length() // 8)))
