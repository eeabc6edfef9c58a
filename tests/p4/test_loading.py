import json
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.p4 import Assign, Const, Field, faults, op, valid
from tasuki.p4.limits import MAX_EXPRESSION_DEPTH
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.programs.mutation import fuzz
from tests.support.programs.samples import OUT, SCRATCH, A, B, frame, out_of, running
from tests.support.steps import counted_steps


def typed(kind, value):
    return {"type": kind, "value": value}


def number(value):
    return typed("hexstr", hex(value))


def operation(name, left, right):
    return typed("expression", {"op": name, "left": left, "right": right})


def primitive(name, *parameters):
    return {"op": name, "parameters": [typed("field", p) if isinstance(p, Field) else p for p in parameters]}


def add(value):
    return primitive("add_to_field", OUT, number(value))


def document(*primitives):
    written = json.loads(p4.dump_program(running()))
    written["actions"][0]["primitives"] = list(primitives)
    return written


def body(*primitives):
    return p4.load_program(document(*primitives)).tables()["only"].actions[0].body


def test_a_program_is_read_back_as_it_was_written():
    program = samples.everything()
    loaded = p4.load_program(p4.dump_program(program))
    assert (loaded.parser, loaded.checksums, loaded.arrays) == (
        program.parser,
        program.checksums,
        program.arrays,
    )
    assert p4.dump_program(loaded) == p4.dump_program(program)
    assert list(loaded.ingress.nodes) == list(program.ingress.nodes)


def test_the_bytes_do_not_depend_on_the_order_of_mappings():
    program = samples.everything()
    backwards = replace(
        program,
        headers=dict(reversed(program.headers.items())),
        arrays=dict(reversed(program.arrays.items())),
        ingress=p4.ControlFlow(program.ingress.start, dict(reversed(program.ingress.nodes.items()))),
    )
    assert p4.dump_program(backwards) == p4.dump_program(program)


def test_glue_is_written_with_no_operator_that_costs_a_stage():
    program = running(Assign(A, op("?", op("and", valid("h"), B), op("<<", op("==", A, 1), 2), 0)), p4.Drop())
    used = set()
    json.loads(p4.dump_program(program), object_hook=lambda part: used.add(part.get("op")))
    assert p4.is_glue(program.tables()["only"])
    assert used <= {None, "assign", "mark_to_drop", "d2b", "b2d", *p4.GLUE_OPERATORS} | {
        "extract", "extract_VL", "set", "verify", "advance", "size_stack", "+", "*",  # the parser's
    }  # fmt: skip


def test_a_jump_out_of_two_levels_skips_the_rest_of_the_action():
    program = p4.load_program(
        document(
            primitive("_jump_if_zero", A, number(5)),
            primitive("_jump_if_zero", B, number(4)),
            add(1),
            primitive("_jump", number(6)),
            add(10),
            add(100),
        )
    )
    run = p4.Interpreter(program).process
    assert [out_of(run(1, frame(a=a, b=b))) for a, b in ((0, 0), (1, 0), (1, 1))] == [100, 110, 1]


def loop(limit, *inside):
    """for (scratch = 0; scratch < limit; scratch += 1) { inside; out += scratch; }, from position 2."""
    return document(
        primitive("assign", SCRATCH, number(0)),
        primitive("_jump_if_zero", operation("<", typed("field", SCRATCH), limit), number(5 + len(inside))),
        *inside,
        primitive("add_to_field", OUT, SCRATCH),
        primitive("add_to_field", SCRATCH, number(1)),
        primitive("_jump", number(1)),
        add(1000),
    )


def test_a_loop_with_a_constant_bound_is_unrolled_and_may_break_early():
    leave = primitive("_jump_if_zero", operation("!=", typed("field", SCRATCH), typed("field", A)), number(6))
    run = p4.Interpreter(p4.load_program(loop(number(5), leave))).process
    assert [out_of(run(1, frame(a=a))) for a in (0, 3, 9)] == [1000, 1003, 1010]


def test_a_loop_that_the_packet_bounds_is_refused():
    with pytest.raises(UnsupportedError, match="a loop"):
        p4.load_program(loop(typed("field", A)))


def test_a_stack_can_be_read_and_written_by_a_variable_index():
    def element(index):
        header = operation("dereference_header_stack", typed("header_stack", "label"), typed("field", index))
        return typed("expression", operation("access_field", header, 0))

    program = p4.load_program(document(primitive("assign", element(A), element(B))))
    outcome = p4.Interpreter(program).process(1, frame(kind=1, a=1, b=2, rest=b"\x02\x04\x07"))
    assert outcome.frame[-3:] == b"\x02\x06\x07"


def test_what_has_no_effect_without_a_controller_is_left_out():
    digest = primitive("generate_digest", number(1), number(1))
    assert body(digest, primitive("assign", A, number(1))) == (Assign(A, Const(1)),)


@pytest.mark.parametrize(
    ("primitives", "named"),
    [
        ([primitive("recirculate", A)], "a constant field list"),
        ([primitive("_Cipher_encrypt")], "_Cipher_encrypt"),
        ([add(1), primitive("_jump", number(0))], "a loop"),
    ],
)
def test_unsupported_primitives_are_refused_by_name(primitives, named):
    with pytest.raises(UnsupportedError, match=f"table 'only': action 'only': .*{named}"):
        body(*primitives)


@pytest.mark.parametrize("section", ["header_unions", "extern_instances"])
def test_unions_and_externs_are_refused_by_name(section):
    with pytest.raises(UnsupportedError, match="'odd'"):
        p4.load_program(document() | {section: [{"name": "odd"}]})


def test_an_unknown_name_gets_its_place_and_the_nearest_name():
    with pytest.raises(InputError) as caught:
        body(add(1), primitive("assign", Field("h", "knid"), number(1)))
    assert str(caught.value) == (
        "program: table 'only': action 'only': primitive 1: "
        "there is no field 'h.knid'; did you mean 'h.kind'?"
    )


def test_a_cycle_is_an_error():
    looped = document()
    looped["pipelines"][0]["tables"][0]["next_tables"] = {"only": "only"}
    with pytest.raises(InputError, match="cycle through 'only'"):
        p4.load_program(looped)


@pytest.mark.parametrize(
    "source", [b"", b"{", b"[]", b"{}", b"\xff", b'{"x":' + b"[" * 10**6, {"headers": object()}]
)
def test_what_is_no_program_is_an_input_error(source):
    with pytest.raises(InputError, match=r"^program: "):
        p4.load_program(source)


def test_deep_nesting_is_an_input_error():
    value = number(1)
    for _ in range(MAX_EXPRESSION_DEPTH + 1):
        value = operation("+", value, number(1))
    with pytest.raises(InputError, match=f"nested more than {MAX_EXPRESSION_DEPTH} deep"):
        body(primitive("assign", A, value))


def test_a_small_document_cannot_unfold_into_a_huge_program():
    levels = 30
    primitives = []
    for at in range(0, 3 * levels, 3):
        leave = primitive("_jump_if_zero", B, number(3 * levels))
        primitives += [primitive("_jump_if_zero", A, number(at + 3)), leave, add(1)]
    with pytest.raises(InputError, match="more than"):
        body(*primitives)


def test_damaged_input_loads_or_is_an_input_error():
    program = samples.everything()
    entries, packets = draw(program, 1, count=8)
    assert fuzz(p4.dump_program(program), p4.dump_entries(entries, program), packets, seed=1, count=500) > 100


@pytest.mark.parametrize("target", [p4.EGRESS_SPEC, Field(p4.STANDARD_METADATA, "priority"), A])
def test_what_the_switch_reads_or_sets_must_be_metadata_of_its_own(target):
    aliased = replace(running(), aliases={**running().aliases, p4.MCAST_GRP: target})
    with pytest.raises(UnsupportedError, match="of its own"):
        p4.load_program(p4.dump_program(aliased))


def test_a_masked_key_of_no_bits_can_be_written_and_read_again():
    written = json.loads(p4.dump_program(samples.everything()))
    written["header_types"].append({"name": "empty_t", "id": 99, "fields": [["nothing", 0, False]]})
    written["headers"].append({"name": "empty", "id": 99, "header_type": "empty_t", "metadata": True})
    table = next(
        t for pipeline in written["pipelines"] for t in pipeline["tables"] if t["name"] == "by_value"
    )
    table["key"][0] |= {"name": "empty.nothing", "target": ["empty", "nothing"]}
    once = p4.dump_program(p4.load_program(json.dumps(written).encode()))
    assert p4.dump_program(p4.load_program(once)) == once


@pytest.mark.parametrize(("name", "counter"), [("tasuki.t", None), ("t", "tasuki.hits")])
def test_a_control_cannot_take_the_name_of_what_the_loader_adds(name, counter):
    table = p4.Table(name, (p4.Key("a", A, "exact"),), (p4.Action("go"),), None, None, direct_counter=counter)
    document = p4.dump_program(samples.program([table]))
    # A program that is deployed already can still be shown.
    assert name in p4.load_program(document).tables()
    with pytest.raises(UnsupportedError, match="reserved"):
        p4.load_program(document, is_new=True)


def test_suggesting_a_name_takes_time_linear_in_the_length_of_the_known_names():
    """The leader does this for a tenant's write. difflib takes some 100,000 steps for each of these."""
    known = [("aab" * 40)[:114] + f"{number:04}" for number in range(20)]
    with counted_steps() as steps:
        error = faults.unknown("action", "a" * 120, known)
    assert "did you mean 'aabaab" in str(error)
    assert len(steps) < 10 * sum(map(len, known))
