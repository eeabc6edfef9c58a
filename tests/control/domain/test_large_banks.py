"""A switch that prepares one deployment's large bank takes other changes meanwhile."""

import threading
from dataclasses import replace

import pytest

from tasuki.control.domain.driver import LARGE_BANK_BYTES
from tasuki.emulator.device.tables import DeviceTables
from tasuki.forwarding import Binding, Pipeline
from tests.control.domain.rig import BLOBS, Leader, bank, keep, line_routes, nodes_in_this_process, segment
from tests.support.waiting import until


def large(name: str) -> str:
    return keep(BLOBS[name] + b" " * (2 * LARGE_BANK_BYTES))


def routes(deployment: str, generation: int, bank_digest: str):
    bindings = {0: Binding(deployment, bank_digest, ())}
    return replace(
        line_routes(generation, bank_digest)["s0"],
        deployment=deployment,
        bindings=bindings,
        ordered_groups={},
    )


@pytest.fixture
def large_banks_may_load(monkeypatch):
    may_load, load = threading.Event(), DeviceTables._load_bank

    def load_when_allowed(tables, key, content, loader):
        assert len(content) < LARGE_BANK_BYTES or may_load.wait(60)
        return load(tables, key, content, loader)

    monkeypatch.setattr(DeviceTables, "_load_bank", load_when_allowed)
    yield may_load
    may_load.set()


@pytest.fixture
async def leader():
    async with nodes_in_this_process() as rig, Leader(rig.directory) as leading:
        await leading.settled()
        pipeline = Pipeline(1, (segment("big"), segment("small")))
        assert await leading.configure("s0", reprogram=pipeline) is None
        yield leading


async def test_a_neighbours_routes_are_installed_while_a_large_bank_loads(leader, large_banks_may_load):
    big, small = routes("big", 1, large(bank(11))), routes("small", 2, bank(12))
    assert await leader.configure("s0", routes=(big,)) is None
    assert await leader.configure("s0", routes=(big, small)) is None
    assert leader["s0"].generations.keys() == {2}
    large_banks_may_load.set()
    await until(lambda: leader["s0"].generations.keys() == {1, 2})
    assert leader["s0"].rejected is None


async def test_routes_that_are_withdrawn_while_their_bank_loads_can_come_again(leader, large_banks_may_load):
    name = large(bank(11))
    assert await leader.configure("s0", routes=(routes("big", 1, name),)) is None
    assert await leader.configure("s0", routes=()) is None
    large_banks_may_load.set()
    assert await leader.configure("s0", routes=(routes("big", 2, name),)) is None
    await until(lambda: leader["s0"].generations.keys() == {2})


async def test_a_large_bank_that_does_not_fit_is_rejected(leader):
    leader.send("s0", routes=(routes("big", 1, large(bank(11, kinds=range(5)))),))
    await until(lambda: leader["s0"].rejected)
    assert not leader["s0"].generations


async def test_two_large_banks_that_are_prepared_apart_must_fit_together(leader, large_banks_may_load):
    one, other = (routes("big", n, large(bank(n, kinds=range(10 * n, 10 * n + 3)))) for n in (1, 2))
    await leader.configure("s0", routes=(one,))
    await leader.configure("s0", routes=(one, other))
    large_banks_may_load.set()
    await until(lambda: leader["s0"].rejected)
    assert "do not fit its tables together" in leader["s0"].rejected
    assert len(leader["s0"].generations) < 2
