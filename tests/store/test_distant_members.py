"""The deadline of a call to etcd follows what calls have lately taken."""

from types import SimpleNamespace

from tasuki.errors import UnavailableError
from tasuki.store.backends import etcd
from tasuki.store.backends.etcd_rpc import messages


async def test_a_steady_delay_with_some_jitter_times_no_call_out(monkeypatch):
    clock_s, timed_out = 0.0, []

    async def call(_method, _request, *, timeout_s):
        nonlocal clock_s
        clock_s += min(takes_s, timeout_s)
        if takes_s > timeout_s:
            timed_out.append(takes_s)
            raise UnavailableError("It did not answer.")

    monkeypatch.setattr(etcd, "time", SimpleNamespace(monotonic=lambda: clock_s))
    store = etcd.EtcdStore(["127.0.0.1:1"], None)
    monkeypatch.setattr(store._members[0], "call", call)
    for takes_s in ([0.3] * 9 + [0.6]) * 5:  # noqa: B007
        await store._call("KV/Range", messages.RangeRequest())
    assert not timed_out
    takes_s = 0.001
    for _ in range(40):
        await store._call("KV/Range", messages.RangeRequest())
    assert store._deadline_s < 0.5  # A member that dies is soon passed over again.
