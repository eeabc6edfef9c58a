"""No part of a deployment reaches the leader unless its size is bounded."""

import json

import pytest
from finsy.proto import p4r

from tasuki import p4
from tasuki.control.compiling.pipeline_configs import with_config
from tasuki.control.compiling.request import read_sent_request
from tasuki.errors import InputError
from tasuki.inputs import read_program
from tasuki.p4c import P4C
from tests.support.p4runtime import PROGRAM, document

MIB = 1 << 20


@pytest.mark.parametrize(
    ("keys", "padding_mib"),
    [
        ({"key_changes": {"PADDING": []}}, 9),
        ({"p4info": "# PADDING"}, 9),
        ({"tests": [{"name": "PADDING"}]}, 9),
        ({"added_params": {"PADDING": {}}}, 9),
        ({"entries": {"target": "PADDING"}}, 65),
        ({"program": json.loads(PROGRAM) | {"note": "PADDING"}}, 65),
    ],
)
def test_each_key_has_a_bound(keys, padding_mib):
    body = document(1, **keys).replace(b"PADDING", b"x" * padding_mib * MIB)
    with pytest.raises(InputError, match=f"may have {padding_mib - 1} MiB"):
        read_sent_request("mine", body)


def indented(text: bytes, after: bytes) -> bytes:
    return text.replace(after, after + b" " * 65 * MIB, 1)


@pytest.mark.parametrize("after", [b"{", b'"table_entries": ['])
def test_white_space_has_a_bound(after):
    with pytest.raises(InputError, match="white space"):
        read_sent_request("mine", indented(document(1, entries={"table_entries": []}), after))


def test_a_program_that_is_sent_with_too_much_indentation_is_told_to_leave_it_out():
    with pytest.raises(InputError, match="Leave out any indentation"):
        read_sent_request("mine", indented(document(1), b'"program": {'))


def test_a_programs_file_is_read_without_its_indentation(tmp_path):
    (tmp_path / "sums.json").write_bytes(indented(PROGRAM, b"{"))
    assert p4.load_program(read_program(tmp_path / "sums.json")) == p4.load_program(PROGRAM)


def test_what_p4c_writes_is_read_without_its_indentation(tmp_path, monkeypatch):
    (tmp_path / "written").write_bytes(indented(PROGRAM, b"{"))
    compiler = tmp_path / P4C
    compiler.write_text(
        '#!/bin/sh\n/bin/cp written "$3"; echo > "$5/$7"; echo {} > "$9"; echo {} > "${11}"\n'
    )
    compiler.chmod(0o700)
    (tmp_path / "sums.p4").touch()
    monkeypatch.setenv("PATH", str(tmp_path))
    assert p4.load_program(read_program(tmp_path / "sums.p4")) == p4.load_program(PROGRAM)


def test_a_controllers_p4info_has_the_same_bound():
    config = p4r.ForwardingPipelineConfig(
        p4_device_config=PROGRAM, p4info={"pkg_info": {"name": "x" * 9 * MIB}}
    )
    with pytest.raises(InputError, match="may have 8 MiB"):
        with_config(document(1), config.SerializeToString(), keep_entries=True)


def test_the_rows_of_many_commands_stay_out_of_the_document():
    commands = "".join(f"table_add hosts forward {address} => 2\n" for address in range(30_000))
    request, stored = read_sent_request("mine", document(1, entries=commands))
    assert sum(chunk.count for chunk in request.chunks) == 30_000
    assert len(stored) < MIB
