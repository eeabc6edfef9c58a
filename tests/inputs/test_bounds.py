"""No part of a deployment reaches the leader unless its size is bounded."""

import json

import pytest
from finsy.proto import p4r

from tasuki.control.compiling.pipeline_configs import with_config
from tasuki.control.compiling.request import read_sent_request
from tasuki.errors import InputError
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


@pytest.mark.parametrize("after", [b"{", b'"table_entries": ['])
def test_white_space_has_a_bound(after):
    body = document(1, entries={"table_entries": []}).replace(after, after + b" " * 65 * MIB, 1)
    with pytest.raises(InputError, match="white space"):
        read_sent_request("mine", body)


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
