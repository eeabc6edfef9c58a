"""Only the word that a switch is off gives up its registers, and the command names them."""

import signal

from tasuki.cluster.state import Role
from tests.cluster.test_planned_stop import with_a_written_register
from tests.cluster.test_up import tasuki
from tests.support.waiting import eventually


def test_allowed_drops_give_up_no_paused_holder_and_the_word_that_it_is_off_names_the_register(tmp_path):
    with with_a_written_register(tmp_path) as (_, rig):
        switches = list(rig.cluster.processes(Role.SWITCH))
        drain = ("drain", *switches, "--name", "all", "--no-wait", "--state", rig.cluster.state.path)
        rig.cluster.signal(signal.SIGSTOP, *switches)
        eventually(lambda: all(each.state == "down" for each in rig.client.switches()))

        refused = tasuki(*drain, "--allow-drops")
        assert (refused.returncode, rig.client.all_maintenance()) == (3, [])
        assert "ingress.latest" in refused.stdout

        said_off = tasuki(*drain, "--off")
        assert "ingress.latest" in said_off.stderr
        assert [each.allow_drops for each in rig.client.all_maintenance()] == [True]
