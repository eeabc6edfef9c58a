"""Nothing that a program asks for is ignored in silence."""

import json
from pathlib import Path

import pytest

from tasuki import p4

EXAMPLES = Path(__file__).parents[2] / "examples"
LINE = {"source_info": {"filename": "src/main.p4", "line": 7}}
DEPTH = {"type": "field", "value": ["standard_metadata", "enq_qdepth"]}


def in_pipeline(**parts):
    return {"pipelines": [{kind: [part | LINE] for kind, part in parts.items()}]}


def in_action(op: str, *parameters):
    return {"actions": [{"primitives": [{"op": op, "parameters": parameters} | LINE]}] * 2}


@pytest.mark.parametrize(
    ("document", "kind", "name"),
    [
        ({"meter_arrays": [{"name": "m"} | LINE]}, "meter_rates", "m"),
        ({"meter_arrays": [{"name": "m", "is_direct": True} | LINE]}, "direct_meters", "m"),
        ({"learn_lists": [{"name": "learned"} | LINE]}, "digests", "learned"),
        ({"parse_vsets": [{"name": "types"} | LINE]}, "value_sets", "types"),
        ({"calculations": [{"algo": "crc32_custom"} | LINE]}, "hash_parameters", "crc32_custom"),
        (in_pipeline(action_profiles={"selector": {"algo": "toeplitz"}}), "hash_parameters", "toeplitz"),
        (in_pipeline(tables={"name": "flows", "support_timeout": True}), "idle_timeouts", "flows"),
        (in_pipeline(tables={"key": [{"target": DEPTH["value"]}]}), "queue_depths", "enq_qdepth"),
        (in_pipeline(conditionals={"expression": DEPTH}), "queue_depths", "enq_qdepth"),
        (in_action("assign", {}, DEPTH), "queue_depths", "enq_qdepth"),
        (in_action("assert"), "assertions", "assert"),
        (in_action("log_msg"), "log_messages", "log_msg"),
    ],
)
def test_each_use_is_found_once_with_its_line(document, kind, name):
    assert p4.find_omissions(json.dumps(document, indent=2).encode()) == (
        p4.Omission(kind, name, "main.p4:7"),
    )


def test_a_header_field_that_is_named_like_a_queue_is_no_omission():
    assert not p4.find_omissions(in_action("assign", {"type": "field", "value": ["report", "enq_qdepth"]}))


def test_a_program_that_gets_all_it_asks_for_has_none():
    assert not p4.find_omissions((EXAMPLES / "programs/mirror.json").read_bytes())
