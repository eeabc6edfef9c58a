"""With no failure, whatever is accepted ends, and as its dry run said."""

import pytest

from tests.simulator.room import RoomWorld


@pytest.mark.parametrize("seed", [*range(7), 125, 130, 132, 146, 217, 232, 436, 512, 90005])
def test_whatever_is_accepted_ends_as_foretold(seed):
    RoomWorld(seed).run()
