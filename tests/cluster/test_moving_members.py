"""Acknowledged writes against bad disks and losses of power while a store member moves from a to d."""

import asyncio
import shutil
from contextlib import ExitStack, closing
from dataclasses import replace

import pytest

from tasuki.cluster import running_machine
from tasuki.cluster.layout import membership
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.layout.ports import PortClaims
from tasuki.store.backends.etcd_rpc import messages
from tests.cluster.store_members import MEMBERS, connect, members_file, once_available, read_from

A, B, C = MEMBERS

pytestmark = pytest.mark.timeout(120)


class Machines:
    """Four machines. The `first` layout has a member on each but d, and the `moved` one on each but a."""

    def __init__(self, file, ports):
        self._folder, self._ports, self._power, self.up = file.parent, ports, {}, {}
        self.first = Blueprint.read(file)
        self.moved = self.with_claimed_ports(membership.with_control_moved(self.first, [A], "d"))

    def with_claimed_ports(self, layout):
        """Give the moved member ports that no other test uses."""
        moved = layout.processes[A]
        moved = replace(moved, ports={kind: self._ports.take() for kind in moved.ports})
        probes = {machine: self._ports.take() for machine in layout.probe_ports}
        return replace(layout, processes={**layout.processes, A: moved}, probe_ports=probes)

    def power_on(self, names, layout):
        layout.write(file := self._folder / "given.cluster")
        for name in names:
            self._power[name] = ExitStack()
            self.up[name] = self._power[name].enter_context(running_machine(file, name, self._folder / name))

    def power_off(self, names):
        for name in self._power.keys() & set(names):
            for member in self.up[name].processes():
                self.up[name].stop(member)
            self._power.pop(name).close()

    def close(self):
        for power in self._power.values():
            power.close()

    async def write(self, key):
        with connect(self.up["b"], B) as member:
            request = messages.PutRequest(key=f"tasuki/{key}".encode(), value=b"saved")
            await once_available(lambda: member.call("KV/Put", request, timeout_s=1))

    async def all_have(self, key):
        return [await read_from(self.up["b"], member, key) for member in MEMBERS] == [b"saved"] * 3

    async def form_no_quorum(self):
        with connect(self.up["c"], C) as member, pytest.raises(TimeoutError):
            async with asyncio.timeout(6):  # several elections' time
                await once_available(
                    lambda: member.call("KV/Range", messages.RangeRequest(key=b"any"), timeout_s=1)
                )

    async def copy_bs_disk(self):
        self.up["b"].stop(B)
        shutil.copytree(self.up["b"].state.disk(B), self._folder / "old")
        self.up["b"].start(B)
        assert await self.all_have("early")

    def spoil_bs_disk(self, bad_disk):
        shutil.rmtree(disk := self.up["b"].state.disk(B))
        if bad_disk == "old":
            (self._folder / "old").rename(disk)


@pytest.fixture
async def machines(tmp_path):
    with (
        members_file(tmp_path, homes="abc", spare="d") as file,
        closing(PortClaims()) as ports,
        closing(Machines(file, ports)) as machines,
    ):
        machines.power_on("abc", machines.first)
        await machines.write("early")
        assert await machines.all_have("early")
        await machines.copy_bs_disk()
        yield machines


@pytest.mark.parametrize("bad_disk", ["old", "empty"])
async def test_a_bad_disk_waits_for_the_machine_that_a_member_has_yet_to_leave(machines, bad_disk):
    machines.power_off("c")
    await machines.write("late")
    machines.power_off("ab")
    machines.spoil_bs_disk(bad_disk)
    machines.power_on("bcd", machines.moved)
    await machines.form_no_quorum()
    machines.power_on("a", machines.moved)
    assert await machines.all_have("late")


@pytest.mark.parametrize("bad_disk", [None, "old", "empty"])
async def test_a_removed_machine_is_not_missed_after_a_power_loss_in_mid_move(machines, bad_disk):
    await machines.write("late")
    removed = machines.with_claimed_ports(membership.without_machine(machines.first, "a", control_to="d"))
    machines.up["a"].change_layout_to(removed)
    machines.power_off("bc")
    if bad_disk:
        machines.spoil_bs_disk(bad_disk)
    machines.power_on("bcd", removed)
    assert await machines.all_have("late")


async def test_after_a_move_the_old_machine_is_not_missed_even_if_the_new_one_is_emptied(machines):
    machines.power_off("a")
    for name in "bc":
        machines.up[name].change_layout_to(machines.moved)
    machines.power_on("d", machines.moved)
    assert await machines.all_have("early")
    machines.power_off("bcd")
    shutil.rmtree(machines.up["d"].state.disk(A))
    machines.power_on("bcd", machines.moved)
    assert await machines.all_have("early")


async def test_a_store_that_is_lost_after_a_move_is_founded_anew(machines):
    machines.power_off("abc")
    for name, member in ("b", B), ("c", C):
        shutil.rmtree(machines.up[name].state.disk(member))
    machines.power_on("bcd", machines.moved)
    await machines.write("restored")
    assert await machines.all_have("restored")


async def test_an_old_disk_is_not_admitted_on_the_word_of_a_machine_that_a_member_has_left(machines):
    machines.power_off("a")
    machines.power_on("d", machines.moved)
    assert await read_from(machines.up["d"], A, "early") == b"saved"
    machines.power_off("c")
    await machines.write("late")
    machines.power_off("bd")
    machines.spoil_bs_disk("old")
    machines.power_on("abc", machines.first)
    await machines.form_no_quorum()
    for name in "bc":
        machines.up[name].change_layout_to(machines.moved)
    machines.power_on("d", machines.moved)
    assert await machines.all_have("late")
