import pytest

from tasuki.emulator.datapath import native_datapath
from tests.emulator.datapath.twin import python_datapath
from tests.emulator.node.rig import Rig
from tests.support.graphs import square


@pytest.fixture(
    params=[(native_datapath, False), (native_datapath, True), (python_datapath, False)],
    ids=["native", "rings", "twin"],
)
async def start_rig(request):
    rigs, (new_datapath, shared_rings) = [], request.param

    async def start(fabric=None, **options):
        rig = Rig(fabric or square(), new_datapath=new_datapath, shared_rings=shared_rings, **options)
        rigs.append(rig)
        await rig.start()
        return rig

    yield start
    for rig in rigs:
        rig.close()
