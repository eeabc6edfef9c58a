import pytest

from tests.control.domain.rig import Hosts, Leader, Rig


@pytest.fixture
def rig():
    with Rig() as running:
        yield running


@pytest.fixture
async def leader(rig):
    async with Leader(rig.directory) as leading:
        yield await leading.settled()


@pytest.fixture
async def hosts(rig):
    with Hosts(rig.directory) as attached:
        yield attached
