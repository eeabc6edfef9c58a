import pytest

from tests.emulator.node.rig import Rig
from tests.support.graphs import square


@pytest.fixture
async def start_rig():
    rigs = []

    async def start(fabric=None, **options):
        rigs.append(rig := Rig(fabric or square(), **options))
        await rig.start()
        return rig

    yield start
    for rig in rigs:
        rig.close()
