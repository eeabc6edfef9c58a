"""Runs the tests of a deployment's file with no cluster, and writes a test from a trace."""

from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import msgspec
import yaml

from tasuki import api, p4, trial
from tasuki.client.files import read_deployment
from tasuki.errors import InputError
from tasuki.fabric import parse_value, read_service
from tasuki.inputs import read_file, read_tests
from tasuki.p4c import NO_PREPROCESSING, Preprocessing


@dataclass(frozen=True, slots=True)
class PacketTestReport:
    """How many of a file's tests passed and failed, with the reasons for which `apply` would refuse it."""

    file: Path
    name: str
    passed: int
    failed: int
    reasons: tuple[api.Reason, ...]


def run_tests_of(
    file: Path, tests_file: Path | None = None, preprocessing: Preprocessing = NO_PREPROCESSING
) -> PacketTestReport:
    """Run the deployment's own tests, or else those in `tests_file`, with the entries of its file."""
    name, body = read_deployment(file, preprocessing=preprocessing, with_tests=tests_file is None)
    keys = msgspec.json.decode(body)
    if tests_file:
        tests = read_tests(parse_value(read_file(tests_file), str(tests_file)), str(tests_file))
    else:
        tests = [] if keys.get("tests") is None else read_tests(keys["tests"], f"{file}: tests")
    service, document = read_service(keys), msgspec.json.encode(keys["program"])
    if not tests:
        raise InputError(
            f"{tests_file or file} has no `tests`. `tasuki trace --as-test` writes one to start from."
        )
    if keys.get("p4info") is not None:
        from tasuki.p4runtime.p4info import as_described  # The client alone has no protobuf.

        document = as_described(document, str(keys["p4info"]))
    program = p4.load_program(document, keys.get("entries"), is_new=True)
    version = trial.Unsplit(name, document, program, p4.load_entries(keys.get("entries"), program), service)
    failures = trial.failed_tests(version, tests)
    reasons = tuple(map(api.Reason.model_validate, trial.refusal_for(failures, version).reasons))
    return PacketTestReport(file, name, len(tests) - len(failures), len(failures), reasons)


def expecting(trace: api.Trace) -> dict[str, Any]:
    """Return the keys of a test that expects what a trace has shown: a drop, or a port and changed fields."""
    if trace.drop in (*api.OWN_DROPS, "clone_lost"):
        return {"drop": True}
    if trace.drop:
        raise InputError(f"The fabric drops this packet as {trace.drop}, and a test runs only the program.")
    fields = {
        name: _as_written(name, value)
        for name, value in trace.changed_fields.items()
        if name not in trace.varying_fields
    }
    return {"out_port": trace.out_port, **({"fields": fields} if fields else {})}


def _as_written(field: str, value: int) -> int | str:
    if value.bit_length() <= 16:
        return value
    return str(IPv4Address(value)) if "ipv4." in field and value.bit_length() <= 32 else hex(value)


class _Dumper(yaml.SafeDumper):
    """Quotes all text that begins with a digit. PyYAML would leave the frame 12e4 bare, which is a number."""

    def represent_text(self, text: str) -> yaml.ScalarNode:
        return self.represent_scalar("tag:yaml.org,2002:str", text, '"' if text[:1].isdigit() else None)


_Dumper.add_representer(str, _Dumper.represent_text)


def as_yaml(test: dict[str, Any]) -> str:
    """Write a test as one item of a list, which can be appended to a file of tests."""
    return yaml.dump([test], Dumper=_Dumper, sort_keys=False)
