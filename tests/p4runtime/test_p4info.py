"""A P4Info is tied to its program, or derived from it."""

from dataclasses import replace

import pytest
from finsy.proto import p4i, p4r
from google.protobuf import json_format
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.control.compiling.request import read_sent_request
from tasuki.entries import Schema
from tasuki.errors import InputError
from tasuki.p4runtime import arrays
from tasuki.p4runtime.data_types import DataType
from tasuki.p4runtime.p4info import packet_out_fields, read_p4info
from tasuki.p4runtime.packets import ControllerHeader
from tasuki.p4runtime.pipeline import ArrayInfo, load_pipeline
from tests.support import externs
from tests.support.p4runtime import P4INFO, P4INFO_TEXT, PROGRAM, document


def pipeline(p4info):
    program = p4.load_program(PROGRAM)
    return load_pipeline(
        program,
        Schema.of(program, p4.load_profiles(PROGRAM)),
        p4info,
        p4.load_externs(PROGRAM),
        p4.Settings(),
    )


def test_a_derived_p4info_has_the_names_aliases_and_ids_that_p4c_gives():
    derived = p4i.P4Info.FromString(pipeline(None).p4info)
    kinds = ("tables", "actions", "action_profiles", "counters", "direct_counters", "registers")
    for kind in kinds:
        ours, p4cs = (
            {(each.preamble.id, each.preamble.name, each.preamble.alias) for each in getattr(info, kind)}
            for info in (derived, P4INFO)
        )
        assert ours == p4cs, kind


def test_a_p4info_may_be_json():
    assert pipeline(json_format.MessageToJson(P4INFO)) == pipeline(P4INFO_TEXT)


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ('"ingress.hosts"', '"ingress.host"', "did you mean 'ingress.hosts'"),
        ("match_type: LPM", "match_type: EXACT", "is matched as lpm"),
        ('"ingress.add"', '"ingress.drop"', "'ingress.drop' is listed 2 times"),
        ("params {", "others {", r"has \d parameters"),
        ("tables {", "tables [", "cannot be read"),
    ],
)
def test_another_programs_p4info_is_rejected(old, new, complaint):
    with pytest.raises(InputError, match=complaint):
        pipeline(P4INFO_TEXT.replace(old, new))


def test_a_p4info_that_gives_an_action_more_parameters_than_it_has_is_rejected():
    info = p4i.P4Info.FromString(P4INFO.SerializeToString())
    next(each for each in info.actions if each.preamble.name == "ingress.drop").params.add(id=1, bitwidth=8)
    with pytest.raises(InputError, match="has 0 parameters"):
        pipeline(json_format.MessageToJson(info))


def test_metadata_is_a_header_whose_fields_need_not_be_whole_bytes():
    header = ControllerHeader({1: 9, 2: 3, 3: 12})
    metadata = [{"metadata_id": 3, "value": b"\x0a\xbc"}, {"metadata_id": 1, "value": b"\x01\x01"}]
    frame = header.to_frame(p4r.PacketOut(payload=b"frame", metadata=metadata))
    assert frame == b"\x80\x8a\xbcframe"
    packet = header.to_packet_in(frame)
    assert (packet.payload, [each.value for each in packet.metadata]) == (
        b"frame",
        [b"\1\1", b"\0", b"\x0a\xbc"],
    )
    with pytest.raises(GRPCError, match="at most 3 bits"):
        header.to_frame(p4r.PacketOut(metadata=[{"metadata_id": 2, "value": b"\x08"}]))


@pytest.mark.parametrize("written", [b"\0", b"\x7f", b"\0\x80", b"\xff", b"\x80", b"\xff\x7f", b"\xf8\0"])
def test_a_signed_cell_is_read_back_in_the_shortest_twos_complement(written):
    register = ArrayInfo(1, "signed", 1, bits=12, cell=DataType(signed_bits=12))
    cell = arrays.read_value(register, p4r.RegisterEntry(data={"bitstring": written}).data)
    assert 0 <= cell < 1 << 12
    assert arrays.write_value(register, cell).bitstring == written


def described_otherwise(change) -> None:
    info = read_p4info(externs.P4INFO_TEXT)
    change(info)
    program, document = p4.load_program(externs.PROGRAM), externs.PROGRAM
    load_pipeline(
        program,
        Schema.of(program, []),
        json_format.MessageToJson(info),
        p4.load_externs(document),
        p4.Settings(),
    )


def with_a_digest_twice(info):
    info.digests.add().CopyFrom(info.digests[0])
    info.digests[-1].preamble.id += 1


def with_an_action_twice(info):
    info.actions.add().CopyFrom(info.actions[0])
    info.actions[-1].preamble.id += 1


def with_empty_fields_in_a_value_set(info):
    for number in range(100, 20_000):
        info.value_sets[0].match.add(id=number)


def with_one_field_many_times(info):
    header = info.controller_packet_metadata.add(preamble={"name": "packet_out"})
    for _ in range(257):
        header.metadata.add(id=1)


def with_many_fields_in_a_header(info):
    header = info.controller_packet_metadata.add(preamble={"name": "packet_in"})
    for number in range(1, 258):
        header.metadata.add(id=number, bitwidth=1)


@pytest.mark.parametrize(
    "change",
    [
        with_a_digest_twice,
        with_an_action_twice,
        with_empty_fields_in_a_value_set,
        with_one_field_many_times,
        with_many_fields_in_a_header,
    ],
)
def test_a_p4info_cannot_multiply_the_leaders_work(change):
    described_otherwise(lambda _: None)
    with pytest.raises(InputError, match=r"times|fields"):
        described_otherwise(change)


def test_little_is_stored_of_a_packet_outs_header_however_it_is_described():
    header = {"preamble": {"name": "packet_out"}, "metadata": [{"id": 1, "name": "n" * 10_000}]}
    info = p4i.P4Info(controller_packet_metadata=[header] * 100)
    assert len(repr(packet_out_fields(p4.load_program(PROGRAM), json_format.MessageToJson(info)))) < 100


def test_a_packet_out_is_kept_no_larger_than_its_frame():
    header, padded = ControllerHeader({1: 8}), {"metadata_id": 1, "value": bytes(100_000) + b"\7"}
    assert header.bare(p4r.PacketOut(metadata=[padded])).metadata[0].value == b"\7"
    with pytest.raises(GRPCError, match="twice"):
        header.to_frame(p4r.PacketOut(metadata=[padded] * 2))


def test_tables_that_share_an_action_share_its_parameters():
    """Otherwise a short P4Info would make the leader hold a copy for each table."""
    bound = [action for table in pipeline(P4INFO_TEXT).tables.values() for action in table.actions.values()]
    assert len({id(each.parameters) for each in bound}) == len({each.id for each in bound}) < len(bound)


def test_keys_parameters_and_packet_metadata_are_bound_by_name_whatever_their_order():
    stale = p4i.P4Info.FromString(P4INFO.SerializeToString())
    for fields in (
        *(table.match_fields for table in stale.tables),
        *(action.params for action in stale.actions),
        *(header.metadata for header in stale.controller_packet_metadata),
    ):
        fields.reverse()
    bound = pipeline(json_format.MessageToJson(stale))
    assert bound == replace(pipeline(P4INFO_TEXT), p4info=stale.SerializeToString())


@pytest.mark.parametrize("ending", ["\r", "\r\n"])
def test_a_comment_ends_with_its_line_however_lines_end(ending):
    assert read_p4info(f"# proto-message: p4.config.v1.P4Info\n{P4INFO_TEXT}".replace("\n", ending)) == P4INFO


@pytest.mark.parametrize("text", ["", "# Nothing was written.\n", '{"table_entries": []}'])
def test_a_p4info_that_describes_nothing_is_not_taken(text):
    with pytest.raises(InputError, match="describes nothing"):
        read_sent_request("mine", document(1, p4info=text))
