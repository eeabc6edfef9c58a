"""An undo goes back to the presets of a version that an earlier release acknowledged."""

import json

import pytest

from tests.cluster.test_waiting_edits import unpack
from tests.support.cluster import running_rig


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_an_undo_to_an_earlier_releases_version_takes_back_only_the_later_presets(tmp_path, release):
    unpack(release, tmp_path)
    with running_rig(tmp_path) as rig:
        client = rig.client
        client.resume("same")
        client.wait_until_live("same", 2)  # This version inherits its preset of cell 5.
        (before,), edit = client.registers("same"), json.loads(client.document("same", 2))
        presets = [{"register": before.name, "index": i, "value": value} for i, value in ((5, 50), (2, 9))]
        edit["entries"]["register_entries"] = presets
        client.wait_until_live("same", client.apply("same", json.dumps(edit).encode()).version)
        assert client.registers("same")[0].cells == {1: 1, 2: 9, 5: 51}
        client.wait_until_live("same", client.restore("same", 2).version)
        assert client.registers("same")[0].cells == {1: 1, 5: 51}
