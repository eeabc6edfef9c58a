"""What a linked program does with frames, whatever its segments are."""

import pytest

from tasuki import p4, stock
from tasuki.errors import InputError
from tasuki.stock import Kind, LinkHeader
from tasuki.stock.base import CPU_PORT
from tests.support.programs import samples
from tests.support.stock import Switch, interpreted

LINKED = stock.link({"only": samples.running(p4.Count("seen", p4.Const(0)))})
ANY, BODY = p4.Masked(0, 0), samples.frame()


def row(match, action, *arguments, priority=0):
    parts = (each if isinstance(each, p4.Masked) else p4.Masked(each, (1 << 64) - 1) for each in match)
    return p4.Entry(tuple(parts), (p4.Call(action, arguments),), priority)


def relay(*links):
    """Generation 7's tag 1 comes by port 1. It goes on by port 2 while that is live, or else by port 3."""
    rows = {
        "arrive": [row((1, 7, 1, 0, 0), "accept")],
        "links": links,
        "depart": [
            row((7, 1, ANY, p4.Masked(1 << 2, 1 << 2)), "go", 2, 20, 4, 0, priority=2),
            row((7, 1, ANY, ANY), "go", 3, 30, 5, 0, priority=1),
        ],
    }
    return Switch(LINKED, p4.Entries({name: p4.TableEntries(each) for name, each in rows.items()}))


def test_the_link_header_is_an_ethernet_header():
    header = LinkHeader(0x010203, 0x0405, slot=3, port=0x101, kind=Kind.MARKER)
    assert header.pack().hex() == "020102030405" + "020007010100" + "88b5"
    assert LinkHeader.of(header.pack() + BODY) == header
    with pytest.raises(InputError, match="port has 9 bits"):
        LinkHeader(1, 1, port=512).pack()
    with pytest.raises(InputError, match="link header"):
        LinkHeader.of(BODY)


def test_slot_0_only_forwards_and_one_row_turns_it_to_the_backup():
    sent = [(1, LinkHeader(7, 1).pack() + BODY)]
    assert interpreted(relay(), sent) == [(2, LinkHeader(7, 20, 4).pack() + BODY)]
    assert interpreted(relay(row((7,), "set_live", 1 << 3)), sent) == [
        (3, LinkHeader(7, 30, 5).pack() + BODY)
    ]


def test_frames_of_no_route_are_counted_as_strays_and_run_no_tenants_tables():
    headers = LinkHeader(8, 1), LinkHeader(7, 2), LinkHeader(7, 1, slot=1), LinkHeader(7, 1, port=1)
    sent = [
        *((1, each.pack() + BODY) for each in headers),
        (2, LinkHeader(7, 1).pack()),
        (1, BODY),
        (1, b"x"),
    ]
    state = p4.State()
    assert interpreted(relay(), sent, state) == []
    assert state.packets == {("strays", 0): len(sent)}


def test_a_marker_goes_from_the_cpu_onto_a_link_and_from_a_link_to_the_cpu():
    def marker(port):
        return LinkHeader(7, 1, slot=1, port=port, kind=Kind.MARKER).pack() + BODY

    sent = [(CPU_PORT, marker(4)), (9, marker(4))]
    assert interpreted(relay(), sent) == [(4, marker(4)), (CPU_PORT, marker(9))]
