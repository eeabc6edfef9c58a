"""A Write that is interrupted after its rows are durable leaves no wrong count, and no update half done."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from finsy.proto import p4r

from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_truthfulness import HOST, cell, hits, with_key
from tests.support.cluster import running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY, action, entity, exact, frame
from tests.support.waiting import eventually


@pytest.fixture
def switch(tmp_path):
    """A row has counted five packets, and has been deleted."""
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        switch = deployed(rig, stack)
        with switch.primary() as controller:
            controller.write((INSERT, HOST))
            for _ in range(5):
                switch.mark_of(frame(1))
            controller.write((DELETE, HOST))
        yield switch


def test_a_row_that_is_inserted_again_counts_only_its_own_packets_though_the_leader_dies(switch):
    controller, leader = switch.primary(), switch.rig.client.cluster().leader
    batch = (INSERT, HOST), *[(MODIFY, cell(0))] * 5000  # The cells keep the batch from ending at once.
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(with_key(controller, "again").write, *batch)
        while not controller.read(exact("hosts", 1)):
            assert not writing.done() or set(writing.result()) == {"OK"}
        switch.rig.cluster.signal(signal.SIGKILL, leader)
    controller = switch.primary()
    assert controller.write((INSERT, exact("hosts", 2, action("forward", 2)))) == ["OK"]  # Both are live now.
    switch.mark_of(frame(1))
    assert hits(controller) == 1
    assert set(with_key(controller, "again").write(*batch)) == {"OK"}
    assert hits(controller) == 1


def test_a_row_has_its_given_count_whenever_its_call_is_cancelled(switch):
    controller = switch.primary()
    for count in range(100, 110):
        request = p4r.WriteRequest(device_id=1, election_id=controller.election_id)
        row = exact("hosts", 1, action("forward", 2), counter_data={"packet_count": count})
        request.updates.add(type=INSERT, entity=entity(row))
        call = controller.stub.Write.future(request, **controller.options)
        while not controller.read(exact("hosts", 1)):
            assert not call.done() or call.exception() is None
        call.cancel()
        eventually(lambda count=count: hits(controller) == count)
        controller.write((DELETE, HOST))


class LostCountError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=LostCountError, reason="The repeat sets the row's count afresh.")
def test_a_row_that_is_inserted_with_a_count_keeps_its_packets_though_the_leader_dies(tmp_path_factory):
    other = exact("hosts", 2, action("forward", 2))
    row = exact("hosts", 1, action("forward", 2), counter_data={"packet_count": 1000})
    # These updates are checked between the commit of the rows and the commit of the counts.
    delay = [(MODIFY, p4r.DirectCounterEntry(table_entry=other, data={"packet_count": 1}))] * 10_000
    for _ in range(5):  # A kill may still come after both commits.
        with running_rig(tmp_path_factory.mktemp("cluster")) as rig, ExitStack() as stack:
            switch = deployed(rig, stack)
            controller, leader = switch.primary(), rig.client.cluster().leader
            controller.write((INSERT, other))
            with ThreadPoolExecutor() as pool:
                writing = pool.submit(with_key(controller, "valued").write, (INSERT, row), *delay)
                while not controller.read(exact("hosts", 1)):
                    assert not writing.done() or set(writing.result()) == {"OK"}
                rig.cluster.signal(signal.SIGKILL, leader)
            controller = switch.primary()
            assert controller.write((INSERT, exact("hosts", 3, action("forward", 2)))) == ["OK"]
            switch.mark_of(frame(1))
            assert set(with_key(controller, "valued").write((INSERT, row), *delay)) == {"OK"}
            if (count := hits(controller)) != 1001:
                raise LostCountError(count)
