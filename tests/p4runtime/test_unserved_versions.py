"""What is saved, held back or committed, and then replaced before it serves."""

import json
from dataclasses import replace

import pytest

from tasuki import api
from tests.p4runtime.test_keeping import met, submit, write
from tests.p4runtime.test_merging import reconcile
from tests.support.p4runtime import Set
from tests.support.programs.lab import Shape, route

PLAIN, WITH_OFFSET = Shape(), Shape(has_offset=True)


def save(controller, shape: Shape) -> None:
    program = json.dumps(shape.program()).encode()
    controller.set_pipeline(Set.VERIFY_AND_SAVE, p4info=None, p4_device_config=program)


def resume(switch) -> None:
    client = switch.rig.client
    client.resume(switch.name)
    client.wait_until_live(switch.name, client.deployment(switch.name).version)


def offset_route(key: int, value: int, offset: int) -> dict:
    row = route(key, value)
    row["action_params"]["offset"] = offset
    return row


@pytest.mark.parametrize("is_saved_again", [False, True])
@pytest.mark.parametrize("replaced_by", ["reconcile", "apply"])
def test_a_row_keeps_an_argument_that_only_the_saved_config_had(new_switch, replaced_by, is_saved_again):
    switch = new_switch(**PLAIN.keys(route(2, 20)))
    controller = switch.primary()
    save(controller, WITH_OFFSET)
    write(switch, insert=[offset_route(key, 10 * key, 7) for key in (1, 2, 3)])
    write(switch, delete=[route(3)])
    if is_saved_again:
        save(controller, replace(WITH_OFFSET, key_bits=16))
    with pytest.raises(api.RefusedError, match="no parameter 'offset'"):
        submit(switch, **PLAIN.keys(route(2, 20)))
    if replaced_by == "reconcile":
        reconcile(controller, WITH_OFFSET)
    else:
        keys = WITH_OFFSET.keys(offset_route(2, 20, 5), added_params={"route": {"offset": 5}})
        assert submit(switch, **keys).discarded_rows == 0
        resume(switch)
    assert [met(switch, key).route for key in (1, 2, 3)] == [17, 27, 0]
