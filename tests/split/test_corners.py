"""Programs that a split once got wrong. Each has a writer, a cut, and a reader."""

from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, op
from tasuki.split import ALL_PASSES
from tests.support.chains import compile_at_random, differences, loaded, split_at_random
from tests.support.programs import samples
from tests.support.programs.samples import KIND, OUT, SCRATCH, SUM, A, B, frame, step

Y = Field("extra", "y")
COPY = Field("copies", "copy")


def program(*body, parsing=(), egress=(), checksums=()):
    """The first table's result is wanted by the second, which does `body`."""
    parameters = (p4.Parameter("p", 8),)
    first, second = (
        p4.Table(name, (p4.Key("key", key, "exact"),), (p4.Action("do", parameters, does),), default, then)
        for name, key, does, default, then in (
            ("first", A, (Assign(SCRATCH, p4.Param(0)),), p4.Call("do", (0x5A,)), "second"),
            ("second", SCRATCH, (Assign(B, p4.Param(0)), *body), p4.Call("do", (1,)), None),
        )
    )
    start = p4.ParserState("start", (p4.Extract("h"), *parsing))
    whole = samples.program([first, second], egress)
    return replace(whole, parser=p4.Parser("start", {"start": start}), checksums=checksums)


def splits(whole):
    return [split_at_random(whole, Random(seed), ALL_PASSES) for seed in range(12)]


def assert_equivalent(whole):
    for split in splits(whole):
        assert not differences(whole, split, p4.Entries(), [(1, frame(a=3, b=4))])


def test_a_checksum_of_the_packets_length_sees_a_header_that_ingress_added():
    of_length = p4.Calculation("csum16", (p4.PACKET_LENGTH,))
    checksum = p4.Checksum(SUM, of_length, Const(1), verify=False, update=True)
    assert_equivalent(program(p4.SetValid("extra"), checksums=(checksum,)))


def test_egress_sees_the_true_length_though_the_parser_overwrote_it():
    show = step("show", Assign(OUT, p4.PACKET_LENGTH))
    assert_equivalent(program(parsing=(Assign(p4.PACKET_LENGTH, Const(1)),), egress=[show]))


def test_nothing_is_parked_in_bytes_that_the_parser_hashes_as_payload():
    colour, of_payload = Field("m", "colour"), p4.Calculation("crc32", (), with_payload=True)
    hashing = p4.Hash(Field("label[0]", "value"), Const(0), of_payload, Const(127))
    whole = program(
        Assign(OUT, Field("label[0]", "value")),
        Assign(Y, colour),
        parsing=(hashing, p4.Extract("extra")),
    )
    guard = p4.Conditional("guard", p4.valid("extra"), "first", None)
    assert_equivalent(replace(whole, ingress=samples.pipeline(guard, *whole.ingress.nodes.values())))


def test_nothing_is_parked_in_a_field_that_leaves_only_as_the_parsers_copy():
    whole = program(parsing=(p4.SetValid("extra"), Assign(Y, B)))
    for seed in range(12):
        split = compile_at_random(whole, Random(seed), ALL_PASSES - {"repeat"})
        assert not differences(whole, split, p4.Entries(), [(1, frame(a=3, b=4))])


def test_the_validity_bit_of_metadata_is_0_as_on_simple_switch():
    assert_equivalent(program(Assign(OUT, op("+", p4.valid("m"), 6))))


def test_constants_are_not_folded_into_one_that_is_too_wide_to_load():
    assert_equivalent(program(Assign(OUT, op("%", op("<<", 1, 20_000), op("+", A, 4)))))


def with_a_copy(of, reader, parsing):
    """Ingress copies a field into metadata, and egress has a `reader` of that copy."""
    whole = program(Assign(COPY, of), parsing=parsing, egress=[reader])
    copies = samples.header(COPY.header, metadata=True, **{COPY.name: whole.bits(of)})
    return replace(whole, headers={**whole.headers, copies.name: copies})


def test_an_access_list_matches_the_copy_of_a_tag_that_the_parser_stripped():
    deny = p4.Entry((p4.Masked(int.from_bytes(b"pa") & 0xFFF, 0xFFF),), (p4.Call("deny"),))
    keys, actions = (p4.Key("tag", COPY, "exact"),), (p4.Action("deny", (), (p4.Drop(),)),)
    access_list = p4.Table("access_list", keys, actions, None, None, const_entries=(deny,))
    whole = with_a_copy(Y, access_list, parsing=(p4.Extract("extra"), p4.SetInvalid("extra")))
    assert p4.Interpreter(whole).process(1, frame(a=3, b=4)).dropped
    assert_equivalent(whole)


@pytest.mark.parametrize(
    ("copied", "parsing"),
    [
        pytest.param(Y, (p4.Extract("extra"), p4.SetInvalid("extra")), id="a field of a stripped header"),
        pytest.param(Y, (Assign(Y, Const(7)),), id="a field that the parser wrote in an absent header"),
        pytest.param(
            p4.valid("extra"), (p4.Verify(KIND, Const(1)), p4.Extract("extra")), id="a validity bit"
        ),
    ],
)
def test_a_hash_includes_the_copy_of_what_an_invalid_header_holds(copied, parsing):
    hashing = step("hash", p4.Hash(OUT, Const(0), p4.Calculation("crc32", (COPY, A)), Const(1 << 32)))
    assert_equivalent(with_a_copy(copied, hashing, parsing))


@pytest.mark.parametrize(("skipped_bytes", "arrives"), [(2048, True), (2049, False), (9999, True)])
def test_a_jumbo_frame_of_which_the_parser_skips_too_much_is_dropped_and_not_mangled(skipped_bytes, arrives):
    whole = program(parsing=(p4.Advance(op("*", SUM, 8)), p4.Extract("extra")))
    jumbo = frame(rest=b"")[:-2] + skipped_bytes.to_bytes(2) + bytes(range(250)) * 20
    for split in (compile_at_random(whole, Random(seed), ALL_PASSES) for seed in range(12)):
        sent = p4.PacketOutcome(1, jumbo)
        for segment, entries in loaded(whole, split, p4.Entries()):
            sent = sent if sent.dropped else p4.Interpreter(segment, entries).process(sent.port, sent.frame)
        assert sent.frame == (p4.Interpreter(whole).process(1, jumbo).frame if arrives else b"")
