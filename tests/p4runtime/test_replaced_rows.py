"""A row that one Write deletes and inserts again counts its own packets, and none of the old row's."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from finsy.proto import p4r

from tests.p4runtime.test_truthfulness import HOST, with_key
from tests.support.p4runtime import DELETE, IDS, INSERT, action, frame

KEY = {"table_id": IDS["acl"], "priority": 1}


def row(mark: int, **fields) -> p4r.TableEntry:
    return p4r.TableEntry(**KEY, action={"action": action("add", mark)}, **fields)


@pytest.mark.parametrize("given", [0, 1000])
@pytest.mark.parametrize("is_keyed", [False, True])
def test_a_row_that_is_replaced_under_traffic_counts_just_the_packets_that_it_marked(switch, is_keyed, given):
    controller, is_written = switch.primary(), threading.Event()
    assert controller.write((INSERT, HOST), (INSERT, row(1))) == ["OK", "OK"]

    def send_until_written() -> Counter[int]:
        return Counter(switch.mark_of(frame(1)) for _ in iter(is_written.is_set, True))

    for mark in range(2, 8):
        writer = with_key(controller, str(mark)) if is_keyed else controller
        new = row(mark, counter_data={"packet_count": given} if given else None)
        with ThreadPoolExecutor() as pool:
            is_written.clear()
            marks = pool.submit(send_until_written)
            outcome = writer.write((DELETE, row(mark - 1)), (INSERT, new))
            is_written.set()
        assert outcome == ["OK", "OK"]
        (found,) = controller.read(p4r.DirectCounterEntry(table_entry=KEY))
        assert found.data.packet_count == given + marks.result()[mark]
        assert found.data.byte_count == len(frame(1)) * marks.result()[mark]


def test_no_read_shows_a_new_row_with_the_old_rows_count(switch):
    controller = switch.primary()
    assert controller.write((INSERT, HOST), (INSERT, row(1))) == ["OK", "OK"]
    for mark in range(2, 8):
        assert switch.mark_of(frame(1)) == mark - 1
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(controller.write, (DELETE, row(mark - 1)), (INSERT, row(mark)))
            while not writing.done():
                (found,) = controller.read(p4r.TableEntry(**KEY, counter_data={}))
                assert found.counter_data.packet_count == (found.action != row(mark).action)
        assert writing.result() == ["OK", "OK"]
