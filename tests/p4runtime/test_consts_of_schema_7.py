"""The first edit after an upgrade already guards the `const`s of what Tasuki 0.7.0 stored.

That release wrote `consts_of_schema_7.backup`, which is never to be written again. Its deployment `modes` has
the program "compared" of `tests.support.programs.consts`, and one written row with the mode 2.
"""

from pathlib import Path

import pytest

from tasuki import api
from tests.cluster.test_up import tasuki
from tests.p4runtime.test_retyped_state import classing, with_consts
from tests.support.cluster import running_rig
from tests.support.p4runtime import document

BACKUP = Path(__file__).with_name("consts_of_schema_7.backup")


def test_a_changed_const_is_refused_where_an_earlier_releases_rows_hold_it(tmp_path):
    with running_rig(tmp_path) as rig:
        done = tasuki("store", "restore", BACKUP, "--state", rig.cluster.state.path, "--yes")
        assert done.returncode == 0, done.stderr
        rig.client.wait_until_live("modes", 1)
        with pytest.raises(api.RefusedError) as refused:
            rig.client.apply("modes", document(4242, **with_consts("compared", is_edited=True)))
        assert [(each.code, *each.subjects) for each in refused.value.reasons] == [
            ("data_loss", "In.classes")
        ]
        assert rig.client.entries("modes").table_entries == [classing(1, 2)]
