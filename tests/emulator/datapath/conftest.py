import pytest

from tests.emulator.datapath import far_end


@pytest.fixture(autouse=True, params=[False, True], ids=["sockets", "rings"])
def uses_rings(request, monkeypatch):
    """The twin takes no ring, so it runs alike both ways."""
    monkeypatch.setattr(far_end, "uses_rings", request.param)
