"""What a linked program does with frames, whatever its segments are."""

import pytest

from tasuki import p4, stock
from tasuki.errors import InputError
from tasuki.stock import FrameKind, LinkHeader, SwitchOrder
from tasuki.stock.base import CPU_PORT, EntryWord
from tests.support.interpreted_switch import ResubmittingInterpreter
from tests.support.programs import samples

LINKED = stock.link({"only": samples.running(p4.Truncate(p4.Const(15)))})
BODY = samples.frame()
RELAY = EntryWord(sources=1 << 1, generation=7)


class Relay:
    """Tag 1 leaves by port 2, as tag 20."""

    def __init__(self):
        self._interpreter = ResubmittingInterpreter(LINKED.dump())
        going = p4.Entry((p4.Masked(1, 0xFFFF), p4.Masked(0, 0)), (p4.Call("go", (2, 20, 0)),))
        self._interpreter.entries.tables["depart"] = p4.TableEntries([going])

    def send(self, port, header, body=BODY):
        outcome = self._interpreter.run(port, header.pack() + body)
        return None if outcome.dropped else (outcome.port, LinkHeader.of(outcome.frame), outcome.frame[14:])

    def order(self, order, word=RELAY, seen=0):
        assert self.send(CPU_PORT, LinkHeader(tag=1, order=order, note=seen), word.pack()) is None

    def admits(self, port=1, revision=0):
        return self.send(port, LinkHeader(7, 1, revision))[0] == 2


def test_the_link_header_is_an_ethernet_header():
    header = LinkHeader(0x010203, 0x0405, 0x06070809, FrameKind.MARKER)
    assert header.pack().hex() == "020102030405" + "060607080900" + "88b5"
    assert LinkHeader.of(header.pack() + BODY) == header
    with pytest.raises(InputError, match="link header"):
        LinkHeader.of(b"short")


def test_a_packet_that_is_not_admitted_comes_to_the_agent_untouched():
    relay = Relay()
    relay.order(SwitchOrder.OPEN, RELAY._replace(slot=1))
    assert relay.send(1, LinkHeader(7, 1)) == (2, LinkHeader(7, 20), BODY[:15])
    for note, (port, generation) in enumerate([(1, 8), (3, 7)], 1):
        unrun = LinkHeader(generation, 1, order=SwitchOrder.UNRUN, port=port, note=note)
        assert relay.send(port, LinkHeader(generation, 1)) == (CPU_PORT, unrun, BODY)


def test_an_entry_opens_only_once_the_agent_has_seen_all_its_packets():
    relay = Relay()
    assert not relay.admits() and not relay.admits()
    relay.order(SwitchOrder.OPEN, seen=1)
    assert relay.admits(CPU_PORT) and not relay.admits()
    relay.order(SwitchOrder.SET, seen=3)
    assert not relay.admits()
    relay.order(SwitchOrder.OPEN, seen=4)
    assert relay.admits()
    relay.order(SwitchOrder.SET, RELAY._replace(sources=0))
    assert not relay.admits()


def test_a_packet_gets_the_stamp_if_it_has_no_revision_and_is_not_admitted_below_the_floor():
    relay = Relay()
    relay.order(SwitchOrder.OPEN, RELAY._replace(slot=1, stamp=9, floor=5))
    assert [relay.send(1, LinkHeader(7, 1, revision))[1].revision for revision in (0, 5)] == [9, 5]
    assert not relay.admits(revision=4)


def test_a_link_can_give_no_order_and_foreign_frames_are_dropped():
    relay = Relay()
    for order in list(SwitchOrder)[1:]:
        assert relay.send(1, LinkHeader(tag=1, order=order, note=0), RELAY.pack()) is None
    assert relay.send(1, LinkHeader(7, 1, note=0x0800)) is None
    assert relay.send(1, LinkHeader(7, 0xFFFF)) is None
    assert not relay.admits()


def test_a_marker_goes_from_the_agent_onto_a_link_and_from_a_link_to_the_agent():
    relay, marker = Relay(), LinkHeader(revision=77, kind=FrameKind.MARKER)
    assert relay.send(CPU_PORT, marker._replace(order=SwitchOrder.SEND, port=4), b"") == (4, marker, b"")
    assert relay.send(9, marker, b"") == (CPU_PORT, marker._replace(order=SwitchOrder.UNRUN, port=9), b"")
