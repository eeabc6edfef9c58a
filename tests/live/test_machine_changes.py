"""A machine is replaced under traffic, with its part of the control plane, and a silent one is named."""

import pytest

from tests.live.machine_changes import expect_one_history, machines_under_traffic, replace_with_a_kill
from tests.live.test_upgrade import needs_etcd

pytestmark = [pytest.mark.timeout(900), needs_etcd]


def test_a_machine_is_replaced_with_no_loss_and_its_successor_can_be_said_to_be_off(tmp_path):
    with machines_under_traffic(tmp_path) as (machines, stream):
        assert "it answers" in machines.run("machines", "off", "c", exits_with=1)
        replace_with_a_kill(machines, "c", "d", "leader", [])
        assert expect_one_history(machines, stream) == 0

        machines.kill("d")
        machines.until(lambda client: client.machine("d").state == "silent", "its silence")
        assert "run `tasuki machines off d`" in machines.run("machines")
        metrics = machines.ask(lambda client: client.metrics())
        assert 'tasuki_machine_down{machine="d",state="silent"} 1' in metrics
        assert machines.ask(lambda client: client.say_machine_is_off("d")).off_in_s is not None
        machines.start("d")
        machines.until(lambda client: not client.all_maintenance(), "its return to service")
