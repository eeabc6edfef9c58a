"""A custom CRC's parameters follow their call of `hash`, however p4c numbers calls and variables."""

import json

import pytest

from tasuki.p4.bmv2.renaming import follow_crcs
from tasuki.p4.settings import CrcEntry


def program(calls: str) -> bytes:
    """Each word is a call: a letter for its action, the field that it hashes, and the one that it sets."""
    actions, calculations = [], []
    for number, (action, source, target) in enumerate(calls.split()):
        copy, name = {"type": "field", "value": ["scalars", f"tmp_{number}"]}, f"calc_{number}"
        hashing = [{"type": "field", "value": ["scalars", target]}, {"type": "calculation", "value": name}]
        primitives = [
            {"op": "assign", "parameters": [copy, {"type": "field", "value": ["h", source]}]},
            {"op": "modify_field_with_hash_based_offset", "parameters": hashing},
        ]
        actions.append(
            {
                "name": f"ingress.{action}" if action.isalpha() else f"line{action}",
                "id": number,
                "primitives": primitives,
            }
        )
        calculations.append({"name": name, "algo": "crc32_custom", "input": [copy]})
    return json.dumps({"actions": actions, "calculations": calculations}).encode()


@pytest.mark.parametrize(
    ("old", "new", "polynomials"),
    [
        ("Axt Bxu", "Cxt Axu Bxv", {1: 0, 2: 1}),  # Locals are numbered anew.
        ("Axs Ays Azs", "Bys Bzs", {0: 1, 1: 2}),  # One scratch field serves all.
        ("Axs Ays", "Ays Axs", {0: 1, 1: 0}),
        ("Axs Axs", "Bxs Bxs", {0: 0, 1: 1}),
        ("1xs 2xt", "2xs 3xt", {0: 0, 1: 1}),  # A line has been added above.
        ("1xs 2xs", "2xs 3xs", {0: 0, 1: 1}),
        ("Axs", "Byt", {0: 0}),
        ("Axs Axs Axs", "Axs Axs", {}),  # Nobody can tell which has gone.
    ],
)
def test_parameters_follow_their_call(old, new, polynomials):
    crcs = {f"calc_{number}": CrcEntry(f"calc_{number}", number) for number in range(len(old.split()))}
    followed = follow_crcs(crcs, program(old), program(new))
    assert followed == {f"calc_{at}": CrcEntry(f"calc_{at}", number) for at, number in polynomials.items()}


def test_locals_of_one_name_do_not_tell_calls_apart():
    old, new = (
        program(calls).replace(b'"u"', b'"t_0"').replace(b'"v"', b'"t_1"')
        for calls in ("1xt 1xu 1xv", "1xt 1xu")
    )
    assert follow_crcs({"calc_1": CrcEntry("calc_1", 7)}, old, new) == {}


def test_calls_that_p4c_makes_alike_are_told_apart_by_their_text():
    def written_as(*texts: str) -> bytes:
        document = json.loads(program("1xt 1xt"))
        for action, text in zip(document["actions"], texts, strict=True):
            action["primitives"][1]["source_info"] = {"source_fragment": text}
        return json.dumps(document).encode()

    old, new = written_as("hash(row_1)", "hash(row_2)"), written_as("hash(row_2)", "hash(row_3)")
    assert follow_crcs({"calc_1": CrcEntry("calc_1", 7)}, old, new) == {"calc_0": CrcEntry("calc_0", 7)}
