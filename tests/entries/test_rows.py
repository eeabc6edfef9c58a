"""Entries as people write and read them."""

import pytest

from tasuki import api
from tasuki.api.wording import show_row
from tasuki.client import rows
from tasuki.errors import InputError

TABLE = api.TableSummary(
    name="Ingress.acl",
    keys=(
        api.TableKey(name="hdr.ipv4.dstAddr", kind="lpm", bits=32),
        api.TableKey(name="hdr.ipv6.srcAddr", kind="ternary", bits=128),
        api.TableKey(name="hdr.tcp.dstPort", kind="range", bits=16),
        api.TableKey(name="meta.flow_count", kind="exact", bits=32),
    ),
    actions={"Ingress.forward": {"dstAddr": 48, "port": 9}},
    entries=0,
    max_size=8,
)


def test_names_may_be_cut_short_and_each_kind_of_match_has_its_form():
    words = "dstAddr=10.0.0.0/8 srcAddr=2001:db8::/16 dstPort=80..88 flow_count=3 forward port=2"
    assert rows.parse_row(TABLE, words.split()) == {
        "table": "Ingress.acl",
        "match": {
            "hdr.ipv4.dstAddr": ["10.0.0.0", 8],
            "hdr.ipv6.srcAddr": ["2001:db8::", hex(0xFFFF << 112)],
            "hdr.tcp.dstPort": ["80", "88"],
            "meta.flow_count": "3",
        },
        "action_name": "Ingress.forward",
        "action_params": {"port": "2"},
    }
    with pytest.raises(InputError, match=r"did you mean 'Ingress\.forward'"):
        rows.parse_row(TABLE, ["Ingress.froward"])


def test_a_name_that_is_near_no_other_is_answered_with_the_choices():
    with pytest.raises(InputError, match=r"no key 'dst'\. Choose from hdr\.ipv4\.dstAddr, hdr\.ipv6"):
        rows.parse_row(TABLE, ["dst=10.0.0.0/8"])


def test_addresses_are_shown_as_such_and_wildcards_left_out():
    match = dict(
        zip((key.name for key in TABLE.keys), ([10 << 24, 8], [1, 255], [0, 65535], 1 << 24), strict=True)
    )
    call = {"action_name": "Ingress.forward", "action_params": {"dstAddr": 0x0800_0000_0111, "port": 2}}
    assert show_row({"match": match, **call}, TABLE).split("  ->  ") == [
        "hdr.ipv4.dstAddr=10.0.0.0/8 hdr.ipv6.srcAddr=::1&&&::ff meta.flow_count=16777216",
        "Ingress.forward dstAddr=08:00:00:00:01:11 port=2",
    ]


@pytest.mark.parametrize("word", ["dstPort=1024..", "dstPort=..80", "srcAddr=::/129", "dstAddr=10.8.0.0/40"])
def test_a_match_that_lacks_an_end_or_is_longer_than_its_key_is_an_error(word):
    with pytest.raises(InputError, match=word.partition("=")[0]):
        rows.parse_row(TABLE, [word])
