"""A table that no switch can hold is one table to its tenant, on a real cluster."""

import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.api import MaintenanceRequest, RefusedError
from tests.rollout.test_failures import is_connected
from tests.shards.conftest import FABRIC, RACKS
from tests.support.programs import samples
from tests.support.programs.oversized import KEY, ROWS_ON_A_SWITCH, lookup_program, row, shown_in
from tests.support.waiting import eventually

FULL = 3 * ROWS_ON_A_SWITCH
ONES = (1 << 16) - 1


def own_rows(keys, priority=5):
    return [row([key, ONES], key, priority) for key in keys]


def counted(tenant) -> list[int]:
    return sorted(cell.packets for cell in tenant.rig.client.counters("app").arrays.get("hits", ()))


def dispensable(hosts: list[str], drained: str) -> str:
    """Return the first host whose loss, beside the drained switch, leaves the racks a path."""

    def leaves_a_path(gone: set[str]) -> bool:
        has_racks = all(set(FABRIC.endpoints[rack].switches) - gone for rack in (RACKS[0], RACKS[-1]))
        return has_racks and is_connected(FABRIC, gone)

    return next(host for host in hosts if leaves_a_path({host, drained}))


@contextmanager
def probing(tenant, keys):
    """Keep checking that each key meets its own row. The list that it gives ends up with the rounds made."""
    done, rounds = threading.Event(), []

    def probe():
        while not (done.is_set() and rounds):
            assert [tenant.shown(key) for key in keys] == keys
            rounds.append(None)

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(probe)
        try:
            yield rounds
        finally:
            done.set()
    sending.result()


def test_rows_that_move_between_shards_are_always_met_and_keep_their_counts(tenant):
    client, keys = tenant.rig.client, [1, 20, 40]
    tenant.deploy(lookup_program(FULL), table_entries=[*own_rows(range(1, 41)), row([0, 0], 999, 1)])
    assert sorted(tenant.hosts()) == ["big#0", "big#1", "big#2"]
    with probing(tenant, keys) as rounds:
        for first in range(41, FULL, 11):
            client.write("app", insert=own_rows(range(first, first + 11), priority=9))
    assert counted(tenant) == [len(rounds)] * len(keys)
    assert [tenant.shown(key) for key in range(1, FULL + 1)] == [*range(1, FULL), 999]
    with pytest.raises(RefusedError, match=f"table 'big' is full, at {FULL}"):
        client.write("app", insert=own_rows([FULL]))


def test_of_rows_with_one_priority_the_earliest_wins_in_any_shard(tenant):
    client, count = tenant.rig.client, FULL - 5
    rows = [row([0, last], last + 1, 5) for last in range(count)]
    tenant.deploy(lookup_program(FULL, "range"), table_entries=rows)
    client.write("app", modify=rows[::2], insert=[row([900 + n, 900 + n], 0, 9) for n in range(5)])
    assert [tenant.shown(key) for key in range(count)] == list(range(1, count + 1))


def test_an_edit_that_starts_changes_or_ends_sharding_keeps_rows_counts_and_the_default(tenant):
    client, keys = tenant.rig.client, [3, 25, 50]
    file = [row(key, key) for key in range(1, 21)]
    default = {"table": "big", "default_action": True, "action_name": "show", "action_params": {"mark": 77}}
    tenant.deploy(lookup_program(60, "exact"), table_entries=file)
    client.write("app", insert=[row(key, key) for key in range(21, 51)], delete=file[:1], modify=[default])
    with probing(tenant, keys) as rounds:
        for size, shards in [(130, 2), (FULL, 3), (100, 2), (50, 1), (FULL, 3)]:
            tenant.deploy(lookup_program(size, "exact"), table_entries=file)
            assert sum(name.startswith("big") for name in tenant.hosts()) == shards
    assert counted(tenant) == [len(rounds)] * len(keys)
    assert [tenant.shown(key) for key in range(1, 52)] == [77, *range(2, 51), 77]


def test_an_edit_of_the_file_keeps_the_written_rows_of_a_full_table(tenant):
    tenant.deploy(lookup_program(FULL), table_entries=own_rows([1]))
    tenant.rig.client.write("app", insert=own_rows(range(2, FULL + 1)))
    before = tenant.hosts()
    with probing(tenant, [2, 100, FULL]):
        tenant.deploy(lookup_program(FULL), table_entries=own_rows([500], priority=1))
    assert [tenant.shown(1), tenant.shown(500)] == [0, 500]
    assert set(before["big#0"]).isdisjoint(tenant.hosts()["big#0"]), "a full shard has no room for two banks"


def test_a_trace_shows_one_table_on_the_switch_whose_shard_has_the_row(tenant):
    tenant.deploy(lookup_program(FULL), table_entries=own_rows(range(1, FULL + 1)))
    for shard, key in enumerate([1, 100, FULL]):
        trace = tenant.trace(key)
        assert shown_in(bytes.fromhex(trace.frame)) == key
        (step,) = (step for step in trace.steps if "big" in step.text)
        assert "#" not in step.text
        assert step.switch in tenant.hosts()[f"big#{shard}"]


def test_rows_time_out_in_every_shard_unless_they_are_hit(tenant):
    tenant.deploy(lookup_program(FULL, "exact"))
    controller, busy, idle = tenant.primary(), list(range(1, 13)), set(range(13, 40))
    tenant.rig.client.write("app", insert=[row(key, key) for key in busy])
    with probing(tenant, busy):
        timed = [row(key, key, idle_timeout_ns=3 * 10**9) for key in [*busy, *idle]]
        tenant.rig.client.write("app", modify=timed[: len(busy)], insert=timed[len(busy) :])
        notified = controller.receive().idle_timeout_notification.table_entry
    assert {int.from_bytes(entry.match[0].exact.value) for entry in notified} == idle


def test_the_sender_hears_of_a_packet_that_outgrows_a_link_behind_any_steered_shard(tenant):
    program = lookup_program(FULL, "exact")
    grow = samples.step("send", p4.SetValid("added"), p4.Assign(p4.EGRESS_SPEC, p4.op(">>", KEY, 8)))
    headers = program.headers | {"added": samples.header("added", bits=160)}
    ingress = samples.pipeline(program.ingress.nodes["big"], grow)
    tenant.deploy(replace(program, headers=headers, ingress=ingress, deparser=("h", "added")))
    size = tenant.rig.client.deployment("app").tenant_mtu_bytes
    by_shard = {}
    for key in (port << 8 | low for port in (1, 2) for low in range(8)):
        segments = [hop.segment for hop in tenant.trace(key).hops]
        if segments[-2] is None:  # It crosses a link between switches once it has grown.
            by_shard[min(filter(None, segments))] = key
    assert len(by_shard) == 3
    for key in by_shard.values():
        ipv4 = struct.pack("!BxHxxHBBxxII", 0x45, size - 14, 1 << 14, 64, 17, 0x0A000001, 0x0A000100 + key)
        ethernet = key.to_bytes(2) + bytes.fromhex("00000002 020000000001 0800")
        tenant.rig.send(tenant.vni, (ethernet + ipv4).ljust(size, b"\0"))
        answer = tenant.host.recv(2048)[8:]
        assert (answer[23], answer[34:36]) == (socket.IPPROTO_ICMP, b"\x03\x04"), "fragmentation needed"


def test_a_packet_visits_one_shard_of_prefixes_while_rows_move_and_hosts_go(tenant):
    client, cluster = tenant.rig.client, tenant.rig.cluster
    size, keys = 3 * (ROWS_ON_A_SWITCH - 16), [100, 120, 140]
    hosts = [row([key, 16], key) for key in range(size - 2)]
    tenant.deploy(
        lookup_program(size, "lpm"), table_entries=[row([0, 0], 999), row([0, 8], 888), *hosts[100:]]
    )
    with probing(tenant, keys) as rounds:
        for first in range(50, 100, 10):
            client.write("app", insert=hosts[first : first + 10])
        drained = tenant.hosts()["big#2"][0]
        client.drain("work", MaintenanceRequest(switches=[drained]))
        eventually(lambda: client.maintenance("work").state == "ready")
    assert counted(tenant) == [len(rounds)] * len(keys)
    cluster.signal(signal.SIGKILL, dispensable(tenant.hosts()["big#1"], drained))
    client.write("app", insert=hosts[:50], delete=hosts[130:131])
    due = {key: key for key in range(size - 2)} | {130: 888, 255: 888, 256: 999, ONES: 999}
    assert {key: tenant.shown(key) for key in due} == due
    for shard, key in enumerate([1, 70, 255], 1):
        assert [hop.segment for hop in tenant.trace(key).hops if hop.segment is not None] == [0, shard, 4]


def test_rows_outlast_a_drain_a_crash_and_a_new_leader(tenant):
    client, cluster = tenant.rig.client, tenant.rig.cluster
    tenant.deploy(lookup_program(FULL), table_entries=own_rows(range(1, 71)))
    client.write("app", insert=own_rows(range(71, 141), priority=7))
    with probing(tenant, [1, 70, 140]):
        drained = tenant.hosts()["big#1"][0]
        client.drain("work", MaintenanceRequest(switches=[drained]))
        eventually(lambda: client.maintenance("work").state == "ready")
    cluster.signal(signal.SIGKILL, dispensable(tenant.hosts()["big#0"], drained))
    client.write("app", insert=own_rows(range(141, 171), priority=8))
    cluster.signal(signal.SIGKILL, client.cluster().leader)
    client.write("app", insert=own_rows(range(171, FULL + 1), priority=9), delete=own_rows([5]))
    keys = range(1, FULL + 1)
    assert [tenant.shown(key) for key in keys] == [0 if key == 5 else key for key in keys]
