import pytest

from tasuki.emulator.datapath import native_datapath
from tests.emulator.datapath.twin import python_datapath
from tests.emulator.node.rig import Rig
from tests.support.graphs import square


@pytest.fixture(params=[native_datapath, python_datapath], ids=["native", "twin"])
async def start_rig(request):
    rigs = []

    async def start(fabric=None, **options):
        rigs.append(rig := Rig(fabric or square(), new_datapath=request.param, **options))
        await rig.start()
        return rig

    yield start
    for rig in rigs:
        rig.close()
