"""What an edit's build keeps of the one before it: registers always, and segments where their entries fit."""

import json
from dataclasses import replace

import msgspec
import pytest

from tasuki import p4
from tasuki.control.compiling.builds import blobs_needed, compile_version, decode_split
from tasuki.control.compiling.request import read_request
from tasuki.control.persistence.old_splits import was_misread
from tasuki.emulator.engine import Segment
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason
from tasuki.p4.bmv2.annotations import annotated
from tasuki.place import Network, first_limits
from tasuki.rollout import Compiled, CompileJob
from tasuki.rollout.model.inheritance import Inheritance
from tests.split.test_replication import SESSION_TO_PORT_3, cloning_on_a_later_pass
from tests.support.cluster import FABRIC, deployment
from tests.support.programs import replicating
from tests.support.programs.samples import OUT, SCRATCH


def compiled(document: dict, *earlier: Compiled, accepts_loss: bool = True, target=Segment) -> Compiled:
    """The first of the `earlier` builds serves."""
    request = read_request("a", json.dumps(document).encode())
    limits = first_limits(Network(FABRIC), request.service)
    builds = tuple(each.build for each in earlier)
    job = CompileJob("a@0", "a", 1 + len(earlier), request.digest, limits, builds, 0.2)
    job = replace(
        job, inheritance=Inheritance.of(builds[0]) if builds else Inheritance(), accepts_loss=accepts_loss
    )
    stored = {digest: blob for each in earlier for digest, blob in each.blobs.items()}
    blobs = {digest: stored[digest] for digest in blobs_needed(job)}
    return compile_version(job, request, blobs, target)


def segment_ids(result: Compiled) -> set[str]:
    return {segment.id for segment in result.build.chain.segments}


def register_ids(result: Compiled) -> set[str]:
    return {register.id for segment in result.build.chain.segments for register in segment.registers}


def test_a_register_keeps_its_cells_through_edits_of_entries_and_of_tables():
    first = compiled(deployment(10))
    assert register_ids(first)
    assert register_ids(compiled(deployment(10, mark=8), first)) == register_ids(first)
    assert register_ids(compiled(deployment(10, size=128), first)) == register_ids(first)


def reshaped(**register) -> dict:
    document = deployment(10)
    document["program"]["register_arrays"][0].update(register)
    return document


def losses(result: Compiled) -> list[tuple[str, str]]:
    return [(reason.code, *reason.subjects) for reason in result.build.lost_cells]


@pytest.mark.parametrize(
    ("change", "codes"),
    [
        ({"size": 8, "bitwidth": 32}, []),
        ({"size": 2}, ["cells_lost"]),
        ({"size": 2, "bitwidth": 8}, ["cells_lost", "bits_lost"]),
    ],
)
def test_a_register_keeps_its_cells_in_another_shape_and_what_it_loses_is_named(change, codes):
    first = compiled(deployment(10))
    second = compiled(reshaped(**change), first)
    assert register_ids(second) == register_ids(first)
    assert losses(second) == [(code, "ingress.latest") for code in codes]
    assert not losses(compiled(reshaped(**change), second))


def test_arrays_that_are_gone_and_counters_that_shrink_are_named():
    renamed = json.loads(json.dumps(deployment(10)).replace("ingress.latest", "ingress.last"))
    renamed["program"]["counter_arrays"][0]["size"] = 2
    found = losses(compiled(renamed, compiled(deployment(10))))
    assert found == [("cells_lost", "ingress.seen"), ("array_removed", "ingress.latest")]


@pytest.mark.parametrize("change", [{"size": 2}, {"bitwidth": 8}])
def test_a_loss_is_refused_unless_it_is_accepted_or_only_of_a_version_that_never_served(change):
    (reason,) = compiled(reshaped(**change), compiled(deployment(10)), accepts_loss=False).reasons
    assert (reason.code, reason.subjects) == ("data_loss", ("ingress.latest",))
    serving = compiled(reshaped(**change))
    assert compiled(reshaped(**change), serving, compiled(deployment(10), serving), accepts_loss=False).build


def test_a_registers_sign_is_that_of_its_source_whatever_it_is_written_from():
    document, spec = deployment(10), {"bitstring": {"int": {"bitwidth": 16}}}
    p4info = json.dumps({"registers": [{"preamble": {"name": "ingress.latest", "id": 1}, "typeSpec": spec}]})
    from_p4 = json.loads(annotated(json.dumps(document["program"]).encode(), p4info.encode(), b"{}"))
    builds = [compiled(document | keys).build for keys in ({}, {"program": from_p4}, {"p4info": p4info})]
    assert [each.registers[0].is_signed for each in builds] == [False, True, True]


def test_undoing_a_held_widening_loses_nothing():
    serving = compiled(deployment(10))
    assert not losses(compiled(deployment(10), serving, compiled(reshaped(bitwidth=32), serving)))


def test_new_entries_go_into_the_same_segments_if_they_fit_beside_the_old():
    first = compiled(deployment(10, size=2))
    assert segment_ids(compiled(deployment(10, size=2, mark=8), first)) == segment_ids(first)


def test_a_segment_whose_old_and_new_entries_do_not_fit_together_is_built_again():
    first = compiled(deployment(10, size=1))
    second = compiled(deployment(10, size=1, mark=8), first)
    assert len(segment_ids(second) - segment_ids(first)) == 1
    assert second.build.programs == first.build.programs


def preset(document: dict, value: int) -> dict:
    document["entries"]["register_entries"] = [{"register": "ingress.latest", "value": value}]
    return document


def test_undoing_an_edit_that_never_served_keeps_the_register():
    serving, wider = compiled(deployment(10)), deployment(10)
    wider["program"]["register_arrays"][0]["size"] *= 2
    held = compiled(wider, serving)
    assert register_ids(compiled(deployment(10), serving, held)) == register_ids(serving)


def presets_in(result: Compiled) -> dict[int, int]:
    banks = (p4.presets_in_bank(result.blobs[bank]) for bank in result.build.banks)
    return {index: value for bank in banks for index, value in bank.get("ingress.latest", {}).items()}


def test_presets_of_0_replace_earlier_presets():
    first = compiled(preset(deployment(10), 5))
    zeroed = compiled(preset(deployment(10), 0), first)
    assert (register_ids(zeroed), presets_in(zeroed)) == (register_ids(first), {})
    assert not presets_in(compiled(deployment(10), zeroed))


def test_presets_that_are_not_given_again_are_cast_to_the_new_shape():
    first = compiled(preset(deployment(10), 0x1234))
    assert presets_in(compiled(reshaped(size=2, bitwidth=8), first)) == {0: 0x34, 1: 0x34}


def test_a_version_that_is_split_again_keeps_its_presets_whatever_its_document_says():
    """Tasuki 0.3.0 ignored presets that were all 0."""
    old = compiled(preset(deployment(10), 5))
    request = read_request("a", json.dumps(preset(deployment(10), 0)).encode())
    limits, build = first_limits(Network(FABRIC), request.service), replace(old.build, compiler=0)
    job = CompileJob(
        "a@0",
        "a",
        1,
        request.digest,
        limits,
        (build,),
        0.2,
        own_build=build,
        inheritance=Inheritance.of(build),
    )
    again = compile_version(job, request, old.blobs, Segment)
    assert (again.build.registers, presets_in(again)) == (build.registers, presets_in(old))


@pytest.mark.parametrize("version", [1, 2])
def test_a_version_that_is_split_again_keeps_its_own_counter_epoch(version):
    request = read_request("a", json.dumps(deployment(10)).encode())
    limits, first = first_limits(Network(FABRIC), request.service), compiled(deployment(10))
    saving = CompileJob("a@0", "a", 2, request.digest, limits, (first.build,), 0.2)
    saved = compile_version(
        replace(saving, inheritance=Inheritance(counter_epoch=40)), request, first.blobs, Segment
    )
    builds = first.build, saved.build
    own = builds[version - 1]
    job = CompileJob("a@0", "a", version, request.digest, limits, builds, 0.2)
    job = replace(job, inheritance=Inheritance.of(own), own_build=own)
    again = compile_version(job, request, first.blobs | saved.blobs, Segment).build
    assert (again.counter_epoch, again.registers) == ([0, 40][version - 1], own.registers)


def test_presets_of_a_version_that_never_served_are_not_inherited():
    serving = compiled(deployment(10))
    held = compiled(preset(deployment(10), 5), serving)
    assert compiled(deployment(10), serving, held).build.registers == serving.build.registers


def test_a_register_keeps_its_presets_through_an_edit_that_gives_none():
    first = compiled(preset(deployment(10), 5))
    second = compiled(deployment(10), first)
    assert register_ids(second) == register_ids(first)
    assert second.build.banks == first.build.banks


def only_declaring() -> dict:
    document = deployment(10)
    for action in document["program"]["actions"]:
        action["primitives"] = [each for each in action["primitives"] if "register" not in each["op"]]
    return document


def test_presets_that_a_register_is_given_while_it_is_only_declared_start_it():
    again = compiled(deployment(10), compiled(preset(only_declaring(), 5), compiled(deployment(10))))
    assert any(p4.presets_in_bank(again.blobs[bank]) for bank in again.build.banks)


def test_the_cells_that_unused_registers_keep_are_bounded(monkeypatch):
    monkeypatch.setattr("tasuki.control.compiling.inheritance.MOST_UNUSED_REGISTER_BYTES", 8)
    (reason,) = compiled(only_declaring(), compiled(deployment(10))).reasons
    assert reason.subjects == ("ingress.latest",)


def test_the_number_of_unused_registers_that_keep_cells_is_bounded():
    document, names = deployment(10), [f"r{number}" for number in range(1025)]
    arrays = [{"name": name, "id": 10 + at, "size": 1, "bitwidth": 8} for at, name in enumerate(names)]
    document["program"]["register_arrays"] += arrays
    document["entries"]["register_entries"] = [{"register": name, "value": 1} for name in names]
    (reason,) = compiled(document).reasons
    assert (reason.needed, reason.available) == (1025, 1024)


def test_a_register_keeps_its_presets_through_versions_that_only_declare_it():
    first, idle = compiled(preset(deployment(10), 5)), only_declaring()
    second = compiled(idle, first)
    assert second.build.unused_registers
    again = compiled(deployment(10), compiled(idle, second))
    assert register_ids(again) == register_ids(first)
    assert any(p4.presets_in_bank(again.blobs[bank]) for bank in again.build.banks)


def test_no_segment_of_an_earlier_compiler_is_used_again_and_registers_are_kept():
    first = compiled(deployment(10))
    sound = decode_split(first.blobs[first.build.split])
    wrong = replace(sound, segments=tuple(replace(each, program=b"wrong") for each in sound.segments))
    old = Compiled(
        replace(first.build, compiler=0), {**first.blobs, first.build.split: msgspec.msgpack.encode(wrong)}
    )
    again = compiled(deployment(10), old)
    assert (again.build.programs, again.build.is_outdated) == (first.build.programs, False)
    assert register_ids(again) == register_ids(first)


@pytest.mark.parametrize("table", [p4.EGRESS_SESSIONS, p4.WHOLE_ENVELOPES])
def test_clones_that_were_left_out_for_an_earlier_source_are_tried_again(table):
    def cloning(*kept: p4.Field) -> dict:
        source = replicating.simple_program(
            [], [*(p4.Assign(OUT, f) for f in kept), replicating.request(replicating.CLONE)]
        )
        return {
            **deployment(10),
            "program": json.loads(replicating.document(source, list(kept))),
            "entries": {},
        }

    first = compiled(cloning(SCRATCH))
    warning = Reason(
        "clones_left_out" if table == p4.EGRESS_SESSIONS else "clones_stashed", "", subjects=(table,)
    )
    without = replace(decode_split(first.blobs[first.build.split]), warnings=(warning,))
    first = Compiled(first.build, {**first.blobs, first.build.split: msgspec.msgpack.encode(without)})
    assert compiled(cloning(*replicating.WIDE_FIELDS[:1]), first).build.chain.warnings == ()


def test_every_bank_is_loaded_as_a_switch_would_before_the_version_is_built():
    class Choosy(Segment):
        def load_bank(self, entries):
            raise UnsupportedError("No bank loads.")

    assert "No bank loads." in compiled(deployment(10), target=Choosy).reasons[0].message


def test_a_version_whose_clones_an_earlier_compiler_misparsed_can_be_split_again():
    source = cloning_on_a_later_pass(replicating.RECIRCULATE, p4.INGRESS_PORT, skips=True)
    entries = {"clone_session_entries": [SESSION_TO_PORT_3]}
    document = {**deployment(10), "program": json.loads(source), "entries": entries}
    assert compiled(document).reasons[0].code == "unsupported"

    request, old = read_request("a", json.dumps(document).encode()), compiled(deployment(10)).build
    limits, old = first_limits(Network(FABRIC), request.service), replace(old, compiler=0)
    job = CompileJob("a@0", "a", 1, request.digest, limits, (old,), 0.2, own_build=old)
    again = compile_version(job, request, {}, Segment)
    assert [each.code for each in again.build.chain.warnings] == ["later_clones_dropped"]
    assert was_misread(request, old)
    assert not was_misread(read_request("a", json.dumps(deployment(10)).encode()), old)
    assert compiled(document, again, accepts_loss=False).reasons[0].code == "data_loss"
    assert compiled(document, again).build.programs == again.build.programs


def test_earlier_splits_of_a_program_with_an_assertion_are_known_to_be_wrong():
    document = json.loads(json.dumps(deployment(10)))
    port = {"type": "field", "value": ["standard_metadata", "ingress_port"]}
    for action in document["program"]["actions"]:
        action["primitives"].insert(0, {"op": "assert", "parameters": [port]})
    assert was_misread(read_request("a", json.dumps(document).encode()), compiled(document).build)
