"""A command that has run for long still rides out a change of leader."""

import time

import httpx
import pytest

from tasuki.client.transport import HttpRequest, Transport
from tasuki.errors import UnavailableError
from tests.support.known_issues import KnownIssueError, known_issue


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


def lines_across_a_break(second_answer: list[bytes]) -> list[bytes]:
    def broken_off():
        yield b"head\none\ntw"
        raise httpx.ReadError("killed")

    answers = [broken_off(), iter(second_answer)]
    transport = Transport(["http://127.0.0.1:1"], "token", None, patience_s=15)
    transport.close()
    transport._http = httpx.Client(
        transport=httpx.MockTransport(lambda _: httpx.Response(200, content=answers.pop(0)))
    )
    return [line for some in transport.lines(HttpRequest("GET", "/v1/entries", 60)) for line in some]


def test_a_listing_goes_on_where_the_last_leader_broke_it_off():
    assert lines_across_a_break([b"head\no", b"ne\ntwo\n", b"three"]) == [b"head", b"one", b"two", b"three"]


@pytest.mark.parametrize("changed", [b"head\n1st\ntwo\nthree", b"head\n"])
def test_a_listing_never_joins_two_answers_that_differ(changed):
    with pytest.raises(UnavailableError, match="has changed"):
        lines_across_a_break([changed])


@known_issue("The next leader cannot list the rows of an earlier revision.")
def test_a_listing_outlasts_a_change_of_leader_and_a_write():
    try:
        assert lines_across_a_break([b"later head\none\ntwo"])[-1] == b"two"
    except UnavailableError as error:
        raise KnownIssueError from error
