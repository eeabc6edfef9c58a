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


VALUED = exact("hosts", 1, action("forward", 2), counter_data={"packet_count": 1000})


@pytest.mark.parametrize(
    ("is_present", "updates", "given"),
    [
        pytest.param(False, [(INSERT, VALUED)], 1000, id="inserted with a count"),
        pytest.param(True, [(DELETE, HOST), (INSERT, HOST)], 0, id="replaced"),
        pytest.param(True, [(MODIFY, VALUED)], 1000, id="modified with a count"),
    ],
)
def test_a_row_whose_count_is_set_with_it_keeps_its_packets_though_the_leader_dies(
    switch, is_present, updates, given
):
    other, witness = (exact("hosts", key, action("forward", 2)) for key in (2, 4))
    # These updates are checked between the commit of the rows and the commit of the counts.
    delay = [(MODIFY, p4r.DirectCounterEntry(table_entry=other, data={"packet_count": 1}))] * 10_000
    batch, controller = (*updates, (INSERT, witness), *delay), switch.primary()
    controller.write((INSERT, other))
    for attempt in range(5):  # A kill may still come after both commits.
        if is_present:
            assert controller.write((INSERT, HOST)) == ["OK"]
            switch.mark_of(frame(1))
        leader, key = switch.rig.client.cluster().leader, f"attempt-{attempt}"
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(with_key(controller, key).write, *batch)
            while not controller.read(exact("hosts", 4)):
                assert not writing.done() or set(writing.result()) == {"OK"}
            switch.rig.cluster.signal(signal.SIGKILL, leader)
        controller = switch.primary()
        assert controller.write((DELETE, witness)) == ["OK"]  # The batch's rows are live now.
        switch.mark_of(frame(1))
        was_cut_short = hits(controller) != given + 1
        assert set(with_key(controller, key).write(*batch)) == {"OK"}
        assert hits(controller) == given + 1
        if was_cut_short:
            break
        assert controller.write((DELETE, HOST)) == ["OK"]
