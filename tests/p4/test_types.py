"""What p4c's JSON and the source show of a program's types, and how numbers follow from one to another."""

import contextlib
import itertools
import json
import random
from collections.abc import Iterable
from pathlib import Path

import pytest

from tasuki import p4
from tasuki.errors import InputError
from tasuki.p4 import Masked, Range
from tasuki.p4.key_conversion import CannotFollowError, fault_in_match, spellings_of, with_recodings
from tasuki.p4.signatures import KeySignature, TableSignature
from tasuki.p4.types.description import Enum, Types, ValueType, key_holder, parameter_holder, register_holder
from tasuki.p4.types.recoding import counters_of_other_tables, recoding_between, why_rates_are_lost
from tasuki.p4c import compile_p4, has_p4c
from tasuki.p4runtime.declared_types import types_of
from tasuki.workload import FAMILIES, clos
from tasuki.workload.families.family import FamilyTenant
from tests.p4.test_source_entries import SOURCE
from tests.split.test_rewording import SERVICE
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.programs import retyped

needs_p4c = pytest.mark.skipif(not has_p4c(), reason="p4c-bm2-ss is not on PATH")
KEY = key_holder("t", "k")


def described(variant: retyped.Variant, form: str) -> Types:
    keys = variant.keys(form)
    return types_of(json.dumps(keys["program"]).encode(), keys["p4info"])


@pytest.mark.parametrize("variant", retyped.VARIANTS, ids=range(len(retyped.VARIANTS)))
def test_no_number_changes_between_two_forms_of_one_program(variant):
    for old, new in itertools.permutations([described(variant, form) for form in retyped.FORMS], 2):
        for holder in {*old.values, *new.values}:
            if "P4Info" not in holder:
                assert recoding_between(old, new, (holder, holder), (32, 32)) is None, holder


@needs_p4c
def test_the_compiled_variants_are_up_to_date():
    for variant in (retyped.PLAIN, retyped.VALUED):
        compiled = retyped.compile_variant(variant)[retyped.SOURCE]
        assert compiled["declared_types"] == variant.keys()["program"]["declared_types"]


def table(kind: str, bits: int) -> TableSignature:
    return TableSignature("t", (KeySignature("k", kind, bits),), {}, 8, kind != "lpm", False, False, False)


def every_match(kind: str, bits: int) -> list:
    numbers = range(1 << bits)
    matches = [each for a in numbers for b in numbers for each in (Masked(a, b), Range(a, b))]
    return [each for each in matches if not fault_in_match(each, KeySignature("k", kind, bits))]


@pytest.mark.parametrize("kind", ["exact", "lpm", "ternary", "range"])
def test_a_match_that_follows_matches_the_same_values_of_both_types(kind):
    def values(bits: int, sign: str) -> set[int]:
        return {n - (1 << bits - 1) * (sign == "signed") for n in range(1 << bits)}

    followed = 0
    for (old_bits, old_sign), (bits, sign) in itertools.permutations(
        itertools.product((3, 4, 5), ("signed", "unsigned")), 2
    ):
        types = tuple(Types({KEY: ValueType(each)}, is_described=True) for each in (old_sign, sign))
        old, new = with_recodings(table(kind, old_bits), table(kind, bits), types)
        for match in every_match(kind, old_bits):
            try:
                ((converted,), _), *_ = spellings_of(((match,), 1), old.keys, new.keys)
            except CannotFollowError:
                assert not (old_sign == sign and old_bits < bits and kind != "range")
                continue
            followed += 1
            for value in values(old_bits, old_sign) & values(bits, sign):
                assert match.matches(value % (1 << old_bits)) == converted.matches(value % (1 << bits))
            if kind == "exact":
                (value,) = (
                    each for each in values(old_bits, old_sign) if each % (1 << old_bits) == match.value
                )
                assert value in values(bits, sign)
    assert followed > 100


@pytest.mark.parametrize("seed", range(20))
def test_a_number_that_follows_between_two_enums_is_of_the_same_member(seed):
    draw = random.Random(seed)
    for _ in range(100):
        has_values = draw.random() < 0.5
        old, new = (
            {name: draw.randrange(6) if has_values else n for n, name in enumerate(draw.sample("abcde", 3))}
            for _ in range(2)
        )
        types = (
            Types(
                {KEY: ValueType(enums=("e",), is_proven=True)},
                {"e": Enum({name: f"{n:x}" for name, n in each.items()}, has_values=has_values)},
                code=code,
                is_described=True,
            )
            for each, code in ((old, "one"), (new, "other"))
        )
        recoding = recoding_between(*types, (KEY, KEY), (32, 32))
        for number in (n for n in range(6) if not (recoding and recoding.why_lost(n))):
            after, names = (
                recoding.new_number(number) if recoding else number,
                {k for k in old if old[k] == number},
            )
            assert all(new[name] == after for name in names & new.keys())
            if not names & new.keys():
                assert has_values or not names
                assert not any(new[name] == after and (names or name in old) for name in new)


def with_moods(tmp_path, members: str, *, key: str, parsing: str = "", using: str = "") -> list[Types]:
    """Describe a program by its source, and by its bare JSON."""
    keyed = f"""register<mood_t>(1) moods;
    table u {{ key = {{ {key}: exact; }} actions = {{ hit; }} }}
    apply {{ {using} moods.read(m.mood, 0); u.apply(); moods.write(0, mood_t.ANGRY); }}"""
    source = SOURCE.replace("LOW .. HIGH", "1 .. 2").replace("apply { t.apply(); }", keyed)
    source = source.replace("transition accept", f"{parsing} transition accept")
    types = f"""enum mood_t {{ {members} }} const mood_t BAD = mood_t.ANGRY; typedef mood_t alias_t;
    struct ms {{ mood_t mood; alias_t other; bit<32> n; }}"""
    (tmp_path / "moods.p4").write_text(source.replace("struct ms {}", types))
    compiled = compile_p4(tmp_path / "moods.p4")
    bare = {name: part for name, part in compiled.items() if name != "declared_types"}
    return [types_of(json.dumps(each).encode(), None) for each in (compiled, bare)]


def recodings(tmp_path, *members: str, holder: str | None = None, **how) -> list:
    holders = (holder or key_holder("In.u", how["key"]),) * 2
    pairs = zip(*(with_moods(tmp_path, each, **how) for each in members), strict=True)
    return [recoding_between(old, new, holders, (32, 32)) for old, new in pairs]


@needs_p4c
@pytest.mark.parametrize("holder", [None, register_holder("In.moods")])
def test_a_register_and_the_key_that_it_fills_have_one_enum(tmp_path, holder):
    found = recodings(tmp_path, "CALM, ANGRY", "CALM, GLAD, ANGRY", key="m.mood", holder=holder)
    assert [each.moved for each in found] == [((1, 2, "ANGRY"),)] * 2


@needs_p4c
@pytest.mark.parametrize(
    ("members", "changed"), [("CALM, ANGRY", {1: "GLAD", 2: "ANGRY"}), ("CALM, HAPPY, ANGRY", None)]
)
def test_a_removed_members_rows_go_to_no_other_member_but_a_renamed_one_keeps_its_own(
    tmp_path, members, changed
):
    found = recodings(tmp_path, "CALM, GLAD, ANGRY", members, key="m.mood")
    assert [each and each.changed_members for each in found] == [changed] * 2


@needs_p4c
@pytest.mark.parametrize(
    "use",
    [
        {"parsing": "m.n = 1;"},
        {"using": "if (m.mood == mood_t.ANGRY && m.n == 1) { h.h.a = 2; }"},
        {"using": "if (h.h.a == 2) { m.n = m.n + 1; }"},
    ],
)
def test_a_small_number_is_not_taken_for_an_enum(tmp_path, use):
    assert recodings(tmp_path, "CALM, ANGRY", "CALM, GLAD, ANGRY", key="m.n", **use) == [None, None]


@needs_p4c
@pytest.mark.parametrize(
    "use",
    [
        {"using": "if (m.other == BAD) { h.h.a = 2; }"},
        {"using": "if (h.h.a == 2) { m.other = alias_t.ANGRY; }"},
        {"using": "switch (m.other) { BAD: { h.h.a = 2; } default: {} }"},
        {"parsing": "m.other = mood_t.CALM;"},
        {},
    ],
)
def test_what_the_source_converts_is_in_doubt_where_the_json_does_not_name_the_enum(tmp_path, use):
    declared, bare = recodings(tmp_path, "CALM, ANGRY", "ANGRY, CALM", key="m.other", **use)
    assert (declared.new_number(0), declared.why_lost(0)) == (1, None)
    assert "may be the member CALM" in bare.why_lost(0)


@needs_p4c
@pytest.mark.parametrize(
    ("body", "sign"),
    [
        ("h.h.a = v;", "signed"),
        ("h.h.a = h.h.a + v;", "signed"),
        ("plain.write(0, (bit<8>) v);", "cast"),
        ("", "unseen"),
    ],
)
def test_a_parameters_sign_shows_in_its_uses(tmp_path, body, sign):
    source = SOURCE.replace("LOW .. HIGH", "1 .. 2").replace(
        "offset.write(0, v); plain.write(0, (bit<8>) v); outer.write(0, v);", body
    )
    (tmp_path / "signs.p4").write_text(source)
    compiled, holder = dict(compile_p4(tmp_path / "signs.p4")), parameter_holder("In.hit", "v")
    assert types_of(json.dumps(compiled).encode(), None).of(holder).sign == "signed"
    del compiled["declared_types"]
    assert types_of(json.dumps(compiled).encode(), None).of(holder).sign == sign


@pytest.mark.parametrize("seed", range(4))
def test_a_damaged_program_is_described_or_is_an_input_error(seed):
    draw, text, described_count = random.Random(seed), json.dumps(retyped.VALUED.keys()["program"]), 0
    for _ in range(100):
        parts = [program := json.loads(text)]
        for part in parts:  # The list grows as it is read.
            parts += (
                e
                for e in (part.values() if isinstance(part, dict) else part)
                if e and isinstance(e, dict | list)
            )
        for part in draw.sample(parts, 2):
            place = draw.choice(list(part) if isinstance(part, dict) else range(len(part)))
            part[place] = draw.choice((None, 0, -1, 99, "", "0x1", "zz", [], {}))
        with contextlib.suppress(InputError):
            described_count += types_of(json.dumps(program).encode(), None).is_described
    assert described_count > 10


def assert_nothing_is_recoded(old: p4.Program, new: p4.Program, types: tuple[Types, Types]) -> None:
    """A key, parameter or register that has kept its width must keep each of its numbers."""
    before, after = (_widths(each) for each in (old, new))
    for holder, bits in before.items() & after.items():
        assert recoding_between(*types, (holder, holder), (bits, bits)) is None, holder
    assert not list(counters_of_other_tables(*types))
    assert not any(why_rates_are_lost(*types, name, name) for name in types[0].units)


def _widths(program: p4.Program) -> dict[str, int]:
    widths = {register_holder(name): each.bits for name, each in program.arrays.items() if each.bits}
    for name, each in program.tables().items():
        widths |= {key_holder(name, key.name): program.bits(key.field) for key in each.keys}
        widths |= {parameter_holder(a.name, p.name): p.bits for a in each.actions for p in a.parameters}
    return widths


def assert_edits_recode_nothing(documents: Iterable[bytes]) -> None:
    versions = [(p4.load_program(each), types_of(each, None)) for each in documents]
    for (old, before), (new, after) in itertools.pairwise(versions):
        assert_nothing_is_recoded(old, new, (before, after))
        assert_nothing_is_recoded(new, old, (after, before))


@pytest.mark.parametrize("family", FAMILIES)
def test_no_familys_edits_change_a_meaning(family, seed=0, edits=12):
    if FAMILIES[family].needs_p4c and not has_p4c():
        pytest.skip("p4c-bm2-ss is not on PATH")
    tenant = FamilyTenant("tenant", SERVICE, 24, tuple(range(edits)), seed)
    versions = itertools.islice(FAMILIES[family].versions(tenant, clos(), random.Random(seed)), edits)
    assert_edits_recode_nothing(each.files.get(".json") or p4.dump_program(each.program) for each in versions)


def test_the_examples_edit_changes_no_meaning():
    programs = Path(__file__).parents[2] / "examples" / "programs"
    assert_edits_recode_nothing(
        (programs / f"{name}.json").read_bytes() for name in ("firewall", "firewall-v2")
    )


@needs_p4c
def test_only_the_source_shows_that_an_enum_which_no_statement_names_is_renumbered(tmp_path):
    bare_programs = []

    def indexed(members: str) -> Types:
        source = f"enum bit<32> side_t {{ {members} }}\n" + SOURCE.replace("LOW .. HIGH", "1 .. 2")
        declared = """register<bit<8>>(4) cells;
        action mark(side_t side) { cells.write((bit<32>) side, 1); }
        table u { key = { h.h.a: exact; } actions = { mark; } }
        apply { u.apply(); }"""
        (tmp_path / "sides.p4").write_text(source.replace("apply { t.apply(); }", declared))
        compiled = compile_p4(tmp_path / "sides.p4")
        bare_programs.append({name: part for name, part in compiled.items() if name != "declared_types"})
        return types_of(json.dumps(compiled).encode(), None)

    old, new = indexed("LEFT = 0, RIGHT = 1"), indexed("LEFT = 1, RIGHT = 0")
    assert recoding_between(old, new, (parameter_holder("In.mark", "side"),) * 2, (32, 32))
    assert bare_programs[0] == bare_programs[1]


@needs_p4c
@known_issue("The JSON of both versions is the same.")
def test_bare_json_shows_that_an_enum_which_no_statement_names_is_renumbered(tmp_path):
    def bare(members: str) -> Types:
        source = f"enum bit<8> side_t {{ {members} }}\n" + SOURCE.replace("LOW .. HIGH", "1 .. 2")
        declared = """action mark(side_t side) { plain.write(0, (bit<8>) side); }
        table u { key = { h.h.a: exact; } actions = { mark; } }
        apply { u.apply(); }"""
        (tmp_path / "sides.p4").write_text(source.replace("apply { t.apply(); }", declared))
        compiled = dict(compile_p4(tmp_path / "sides.p4"))
        del compiled["declared_types"]
        return types_of(json.dumps(compiled).encode(), None)

    old, new = bare("LEFT = 0, RIGHT = 1"), bare("LEFT = 1, RIGHT = 0")
    expect_once_mended(bool(recoding_between(old, new, (parameter_holder("In.mark", "side"),) * 2, (8, 8))))
