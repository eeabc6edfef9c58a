"""A gRPC stream that needs no thread, and that can be waited on both by an event loop and by blocking.

Every packet of a rack crosses it. With grpcio's threads, that took two thirds of an agent's processor time.
"""

import select
import socket
import struct
from collections.abc import Callable

import h2.connection
import h2.events
import h2.exceptions
from h2.settings import SettingCodes

from tasuki.net.addresses import host_and_port
from tasuki.wire.peers import process_of

_PREFIX = struct.Struct("!?I")
_WINDOW_BYTES, _READ_BYTES = 1 << 24, 1 << 16
_STREAM_ID = 1


class SwitchStream:
    """Each method raises `OSError` once the stream has ended. Any of them may call `on_message`."""

    def __init__(self, address: str, path: str, on_message: Callable[[bytes], None]) -> None:
        if address.startswith("unix:"):
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.connect(address.removeprefix("unix:"))
        else:
            self._socket = socket.create_connection(host_and_port(address))
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.server_pid = process_of(self._socket)
        self._on_message, self._unsent, self._unread = on_message, bytearray(), bytearray()
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)
        self._http = h2.connection.H2Connection()
        self._http.initiate_connection()
        self._http.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW_BYTES})
        self._http.increment_flow_control_window(_WINDOW_BYTES)
        request = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "switch"}
        request |= {"te": "trailers", "content-type": "application/grpc"}
        self._http.send_headers(_STREAM_ID, list(request.items()))

    def fileno(self) -> int:
        return self._socket.fileno()

    def close(self) -> None:
        self._socket.close()

    def put(self, message: bytes) -> None:
        """Queue a message until the next `flush`."""
        self._unsent += _PREFIX.pack(False, len(message)) + message

    def flush(self) -> None:
        while self._unsent:
            room_bytes = min(
                self._http.local_flow_control_window(_STREAM_ID), self._http.max_outbound_frame_size
            )
            if room_bytes <= 0:
                self.receive(None)
                continue
            self._http.send_data(_STREAM_ID, bytes(self._unsent[:room_bytes]))
            del self._unsent[:room_bytes]
            self._socket.sendall(self._http.data_to_send())

    def receive(self, timeout_s: float | None) -> bool:
        """Take what has come, and say whether anything came in time."""
        if not self._poll.poll(timeout_s and timeout_s * 1000):
            return False
        if not (data := self._socket.recv(_READ_BYTES)):
            raise ConnectionError("the switch closed the connection")
        try:
            events = self._http.receive_data(data)
        except h2.exceptions.ProtocolError as error:  # Even for the PING that follows gRPC's GOAWAY.
            raise ConnectionError(f"the switch broke off the connection: {error}") from error
        for event in events:
            if isinstance(event, h2.events.DataReceived):
                self._unread += event.data
                self._http.acknowledge_received_data(event.flow_controlled_length, _STREAM_ID)
            elif (
                isinstance(event, h2.events.ResponseReceived | h2.events.TrailersReceived)
                and event.stream_ended
            ):
                raise ConnectionError(f"the switch ended the stream: {event.headers}")
            elif isinstance(event, h2.events.StreamReset | h2.events.ConnectionTerminated):
                raise ConnectionError("the switch reset the stream")
        if replies := self._http.data_to_send():
            self._socket.sendall(replies)
        while len(self._unread) >= _PREFIX.size:
            if len(self._unread) < (end := _PREFIX.size + _PREFIX.unpack_from(self._unread)[1]):
                break
            message = bytes(self._unread[_PREFIX.size : end])
            del self._unread[:end]
            self._on_message(message)
        return True
