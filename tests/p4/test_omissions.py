"""Nothing that a program asks for is ignored in silence."""

import json
from pathlib import Path

import pytest

from tasuki import p4
from tasuki.split import Split, with_omissions

EXAMPLES = Path(__file__).parents[2] / "examples"
LINE = {"source_info": {"filename": "src/main.p4", "line": 7}}


def in_pipeline(**parts):
    return {"pipelines": [{kind: [part | LINE] for kind, part in parts.items()}]}


def in_parser(op: str):
    steps = [{"op": "extract", "parameters": [{}]}, {"op": "primitive", "parameters": [{"op": op} | LINE]}]
    return {"parsers": [{"parse_states": [{"parser_ops": steps}]}]}


def in_action(op: str, *parameters):
    return {"actions": [{"primitives": [{"op": op, "parameters": parameters} | LINE]}] * 2}


@pytest.mark.parametrize(
    ("document", "kind", "name"),
    [
        ({"calculations": [{"name": "calc", "algo": "crc32_custom"} | LINE]}, "hash_parameters", "calc"),
        (
            in_pipeline(action_profiles={"name": "ecmp", "selector": {"algo": "toeplitz"}}),
            "hash_key",
            "ecmp",
        ),
        (in_action("log_msg"), "log_messages", "log_msg"),
        ({"deparsers": in_action("log_msg")["actions"]}, "log_messages", "log_msg"),
        (in_parser("log_msg"), "log_messages", "log_msg"),
    ],
)
def test_each_use_is_found_once_with_its_line(document, kind, name):
    assert p4.find_omissions(json.dumps(document, indent=2).encode()) == (
        p4.Omission(kind, name, "main.p4:7"),
    )


def test_a_crc_that_is_given_parameters_is_no_omission():
    document = {"calculations": [{"name": "calc", "algo": "crc32_custom"}]}
    assert not p4.find_omissions(document, {"crc_entries": [{"calculation": "calc", "polynomial": 7}]})


def test_a_program_that_uses_only_supported_features_has_no_omissions():
    assert not p4.find_omissions((EXAMPLES / "programs/mirror.json").read_bytes())


def test_a_hash_that_cannot_get_its_key_is_refused_unless_the_program_is_deployed():
    omissions = p4.find_omissions({"calculations": [{"name": "calc", "algo": "toeplitz"} | LINE]})
    [reason] = with_omissions(Split((), 0), omissions).reasons
    assert reason.code == "unsupported" and "main.p4:7" in reason.message
    [warning] = with_omissions(Split((), 0), omissions, is_deployed=True).warnings
    assert warning.code == "hash_key"
