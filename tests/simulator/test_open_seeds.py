"""Seeds that show a row of docs/known-issues.md."""

import pytest

from tests.simulator.promises import BrokenPromiseError
from tests.simulator.registers import RegisterWorld
from tests.support.known_issues import expect_once_mended, known_issue

UNUSED_CELLS = known_issue("A recovery asks only keepers, and not an arbiter that was once a holder.")
TOO_MANY_DROPS = known_issue("Not traced. A machine is given up and returns, and then a switch is paused.")


@pytest.mark.parametrize(
    ("seed", "verdict"),
    [
        pytest.param(8214618, "lived, and had some of them", marks=UNUSED_CELLS),
        pytest.param(8210453, "too many are counted as lost", marks=TOO_MANY_DROPS),
    ],
)
def test_a_run_with_several_failures_keeps_every_promise(seed, verdict):
    try:
        RegisterWorld.of(seed).run()
    except BrokenPromiseError as error:
        expect_once_mended(verdict not in str(error))
        raise
