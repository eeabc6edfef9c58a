import pytest

from tasuki.store import open_store
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tests.cluster.store_members import members_file, once_available, running_members


@pytest.fixture(scope="package")
def etcd_url(tmp_path_factory):
    with members_file(tmp_path_factory.mktemp("etcd")) as file, running_members(file) as cluster:
        yield cluster.store_url()


@pytest.fixture(params=["sqlite", "etcd"])
def url(request, tmp_path):
    return (
        request.getfixturevalue("etcd_url") if request.param == "etcd" else f"sqlite:{tmp_path / 'store.db'}"
    )


@pytest.fixture
async def store(url):
    async with open_store(url, proxy_name="test") as opened:
        everything = StoreWrite(deletes=[KeyRange("a", "z")])
        last = await once_available(lambda: opened.get("~"))
        await once_available(lambda: opened.swap("~", last, (last or b"") + b".", everything))
        yield opened
