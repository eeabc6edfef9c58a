import pytest

from tasuki.store import open_store


@pytest.fixture(params=["sqlite"])
def url(request, tmp_path):
    return f"sqlite:{tmp_path / 'store.db'}"


@pytest.fixture
async def store(url):
    async with open_store(url) as opened:
        yield opened
