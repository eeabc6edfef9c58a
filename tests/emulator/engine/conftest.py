import pytest

from tasuki.emulator.engine import _native

WIDEST_BITS = _native.vector_bits()


@pytest.fixture(params=[bits for bits in (128, 256, 512) if bits <= WIDEST_BITS])
def every_engine(request):
    """Runs a test with each size of vector that this processor has."""
    _native.limit_vectors(request.param)
    yield
    _native.limit_vectors(WIDEST_BITS)
