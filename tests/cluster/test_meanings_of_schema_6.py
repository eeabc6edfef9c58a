"""What 0.6.0 stored keeps its meaning, its counts, its members and its P4Runtime ids through later edits.

`meanings_of_schema_6` was written by that release, and is never to be written again. Both deployments run
`retyped.PLAIN` from its bare JSON, at version 2, with the state of `stored`. `held` is paused, with an edit
that appends a member.
"""

import lzma
import shutil
import socket
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from tasuki.control.persistence import opening
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import undo
from tests.p4runtime.test_meanings import KINDS, Lab, Stored
from tests.support.cluster import running_rig
from tests.support.programs.retyped import BARE, PLAIN, SOURCE, edited
from tests.support.waiting import PATIENCE_S

WRITTEN = Path(__file__).parent / "meanings_of_schema_6"
IDS = {("action_profiles", "action_profile_0"): 293013893, ("direct_counters", "counter"): 330538941}


def stored() -> Stored:
    counts = {("Lab.fixed", 1): 9, ("Lab.fixed", 2): 1, ("Lab.fixed", 3): 1}
    counts |= {("Lab.by_verdict", 2): 1, ("Lab.by_delta", -4): 2, ("Lab.indirect", 2): 1}
    counts |= {("Lab.sides", "LEFT"): 7, ("Lab.sides", "RIGHT"): 4}
    return Stored({*KINDS} - {"verdict_set"}, set(), "BLOCK", -4, -4, "Odd", PLAIN, Counter(counts))


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", folder)
    with running_rig(folder) as running:
        yield running


@pytest.mark.parametrize(("name", "vni", "first_edit"), [("live", 1000, "swapped"), ("held", 2000, "wider")])
def test_state_keeps_its_meaning_and_its_names(rig, name, vni, first_edit):
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        rig.client.wait_until_live(name, 2)
        lab = Lab(Switch(rig, name, vni, host, stack), stored())
        assert {each: lab.id(*each) for each in IDS} == IDS
        assert losses(lab.switch, **lab.stored.keys(edited("packets"), BARE)) == [("data_loss", "Lab.limit")]
        rig.client.resume(name)
        for edit, form in ((first_edit, BARE), ("early_table", SOURCE)):
            lab.switch.deploy(**lab.stored.keys(edited(edit), form))
            lab.check(edited(edit))
            assert {each: lab.id(*each) for each in IDS} == IDS
        assert lab.id("action_profiles", "Lab.early.action_profile") not in IDS.values()
        undo(lab.switch, 2)  # That version delivers elsewhere.
        assert lab.edit("reconcile", edited("early_table"), BARE)
        lab.switch.deploy(**lab.stored.keys(PLAIN, SOURCE))
        lab.check(PLAIN)
    assert opening.FAULT not in [event.kind for event in rig.client.events()]


def test_the_names_outlast_an_undelete_and_the_edit_after_it(rig):
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        rig.client.delete("live")
        rig.client.undelete("live")
        lab = Lab(Switch(rig, "live", 1000, host, stack), stored())
        lab.switch.deploy(**lab.stored.keys(edited("wider"), SOURCE))
        assert {each: lab.id(*each) for each in IDS} == IDS
