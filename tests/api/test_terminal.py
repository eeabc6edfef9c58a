"""A tenant's names cannot steer the terminal of the operator who looks at them."""

import json
import unicodedata

import pytest

from tests.cluster.test_up import tasuki
from tests.support.cluster import deployment

HOSTILE = "\x1b]52;c;AAAA\x07\x9b2J"


@pytest.mark.parametrize(
    "command",
    [
        "entries list app wrong",
        "registers app wrong",
        "graph app --format svg",
        "graph app",
        "graph app -o json",
    ],
)
def test_no_control_character_is_printed(rig, command):
    text, escaped = json.dumps(deployment(rig.vni())), json.dumps(HOSTILE)[1:-1]
    hostile = text.replace('"step0"', f'"{escaped}wrong"').replace("ingress.latest", f"{escaped}wrong")
    rig.client.wait_until_live("app", rig.client.apply("app", hostile.encode()).version)
    done = tasuki(*command.replace("wrong", "wrongg").split(), "--state", rig.cluster.state.path)
    printed = done.stdout + done.stderr
    assert "AAAA" in printed
    assert {each for each in printed if unicodedata.category(each) == "Cc"} <= {"\n"}
