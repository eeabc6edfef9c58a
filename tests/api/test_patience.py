"""A command that has run for long still rides out a change of leader."""

import time

import httpx
import pytest

from tasuki.client.transport import HttpRequest, Transport
from tasuki.errors import UnavailableError


def send(monkeypatch, answer) -> bytes:
    """Send a request to three orchestrators. `answer` gets one's port, and a function that passes time."""
    clock_s = [0.0]

    def pass_time(seconds: float) -> None:
        clock_s[0] += seconds

    monkeypatch.setattr(time, "monotonic", lambda: clock_s[0])
    monkeypatch.setattr(time, "sleep", pass_time)
    transport = Transport([f"http://127.0.0.1:{port}" for port in (1, 2, 3)], "token", None, patience_s=15)
    transport.close()
    transport._http = httpx.Client(
        transport=httpx.MockTransport(lambda sent: answer(sent.url.port, pass_time))
    )
    return transport.send(HttpRequest("GET", "/v1/capture", timeout_s=60))


def test_patience_is_renewed_once_a_leader_has_held_the_request(monkeypatch):
    def answer(port, pass_time):
        if port == 1:
            raise httpx.ConnectError("refused")
        if port == 2:
            pass_time(17)
            raise httpx.ReadError("killed")
        return httpx.Response(200, content=b"answer")

    assert send(monkeypatch, answer) == b"answer"


def test_a_request_that_ends_every_leader_is_not_sent_for_ever(monkeypatch):
    def answer(_, pass_time):
        pass_time(17)
        raise httpx.ReadError("killed")

    with pytest.raises(UnavailableError):
        send(monkeypatch, answer)
