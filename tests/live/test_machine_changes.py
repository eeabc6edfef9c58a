"""A machine is replaced under traffic, with its part of the control plane, and a silent one is named."""

import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from tasuki.fabric import Endpoint, dump_fabric
from tests.live.machine_changes import expect_one_history, machines_under_traffic, replace_with_a_kill
from tests.live.test_fabric_changes import pods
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


def test_a_move_that_is_cancelled_and_a_change_that_is_undone_are_not_reported_as_done(tmp_path):
    with machines_under_traffic(tmp_path) as (machines, _), ThreadPoolExecutor() as pool:
        present, file = pods(3), tmp_path / "larger.json"
        on_c = machines.ask(lambda client: client.machine("c")).nodes
        switch = next(name for name in on_c if "leaf" in name)
        rack = Endpoint("added", (switch,))
        file.write_bytes(dump_fabric(replace(present, endpoints={**present.endpoints, rack.name: rack})))
        elsewhere = next(name for name in present.switches if "spine" in name and name not in on_c)
        machines.supervisors["c"].send_signal(signal.SIGSTOP)  # So neither can end by itself.
        try:
            moving = pool.submit(machines.run, "machines", "move", elsewhere, "--to", "c", exits_with=3)
            machines.until(lambda client: client.move().targets, "the move to begin")
            machines.ask(lambda client: client.cancel_move())
            assert "was cancelled" in moving.result()

            changing = pool.submit(machines.run, "fabric", "apply", file, exits_with=1)
            machines.until(lambda client: client.fabric_change().state == "starting", "the change to begin")
            machines.ask(lambda client: client.apply_fabric(dump_fabric(present)))
            assert "was undone" in changing.result()
        finally:
            machines.supervisors["c"].send_signal(signal.SIGCONT)
