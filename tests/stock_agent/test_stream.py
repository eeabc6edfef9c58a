"""However a switch ends its stream, the agent must get the `OSError` at which it gives up."""

import socket
from contextlib import closing

import pytest
from hyperframe.frame import DataFrame, GoAwayFrame, HeadersFrame, PingFrame, RstStreamFrame, SettingsFrame

from tasuki.stock_agent.stream import SwitchStream
from tests.support.stock import short_folder
from tests.support.waiting import PATIENCE_S

STATUS_200 = b"\x88"
ANSWER = [HeadersFrame(1, STATUS_200, flags=["END_HEADERS"]), DataFrame(1, bytes(5))]
ENDINGS = {
    "goaway": [GoAwayFrame()],
    "goaway and ping": [GoAwayFrame(), PingFrame()],
    "goaway and data": [GoAwayFrame(), *ANSWER],
    "data and goaway": [*ANSWER, GoAwayFrame()],
    "data and reset": [*ANSWER, RstStreamFrame(1)],
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_stream_ends_with_an_os_error_whatever_is_read_with_its_end(ending):
    with short_folder() as folder, socket.socket(socket.AF_UNIX) as server:
        server.bind(f"{folder}/switch")
        server.listen()
        with (
            closing(SwitchStream(f"unix:{folder}/switch", "/stream", lambda _: None)) as stream,
            server.accept()[0] as switch,
        ):
            switch.sendall(b"".join(frame.serialize() for frame in (SettingsFrame(), *ENDINGS[ending])))
            with pytest.raises(ConnectionError):
                stream.receive(PATIENCE_S)
