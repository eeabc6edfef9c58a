"""Keeps a gNMI subscriber right across a change of leader.

A new leader knows nothing of what the last one had told it. So each is asked for all present values, and the
subscriber is told how those differ from what it has.
"""

import time
from collections.abc import Iterator

from finsy.proto import gnmi

from tasuki.wire.p4runtime import calls

_Leaves = dict[bytes, gnmi.Update]
"""By their encoded paths."""


class Subscription:
    """Send each leader in turn what `begin` returns, and pass its answers through `news_in`."""

    def __init__(self, request: bytes) -> None:
        parsed = calls.parse(gnmi.SubscribeRequest, request)
        self._wants_only_updates = parsed.subscribe.updates_only
        parsed.subscribe.updates_only = False
        self._request = parsed.SerializeToString()
        self._told: _Leaves | None = None
        self._first_values: _Leaves | None = None

    def begin(self) -> bytes:
        self._first_values = {}
        return self._request

    def news_in(self, encoded: bytes) -> Iterator[bytes]:
        """Yield what the subscriber is to be sent for one of the leader's messages."""
        response = gnmi.SubscribeResponse.FromString(encoded)
        if self._first_values is None:
            _apply(response.update, self._told if self._told is not None else {})
            yield encoded
        elif not response.sync_response:
            _apply(response.update, self._first_values)
        else:
            before, self._told, self._first_values = self._told, self._first_values, None
            if before is not None or not self._wants_only_updates:
                for news in _changes(before or {}, self._told):
                    yield gnmi.SubscribeResponse(update=news).SerializeToString()
            if before is None:
                yield encoded


def _apply(news: gnmi.Notification, leaves: _Leaves) -> None:
    leaves.update((update.path.SerializeToString(), update) for update in news.update)
    for path in news.delete:
        leaves.pop(path.SerializeToString(), None)


def _changes(before: _Leaves, after: _Leaves) -> Iterator[gnmi.Notification]:
    """A port goes down before it is deleted, as it does with one leader."""
    now_ns = time.time_ns()
    gone = [update.path for key, update in before.items() if key not in after]
    down = gnmi.TypedValue(string_val="DOWN")
    if statuses := [gnmi.Update(path=path, val=down) for path in gone if path.elem[-1].name == "oper-status"]:
        yield gnmi.Notification(timestamp=now_ns, update=statuses)
    if gone:
        yield gnmi.Notification(timestamp=now_ns, delete=gone)
    if changed := [update for key, update in after.items() if before.get(key) != update]:
        yield gnmi.Notification(timestamp=now_ns, update=changed)
