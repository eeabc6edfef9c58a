import pytest

from tests.support.stock import LABS, one_switch


@pytest.fixture(scope="module", params=LABS)
def switch(request):
    with one_switch(request.param) as connected:
        yield connected
