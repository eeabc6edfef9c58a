import pytest

from tests.support.cluster import running_rig


@pytest.fixture(scope="package")
def shared_rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        yield rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    shared_rig.clear()
