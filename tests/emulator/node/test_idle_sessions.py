"""A session that only one end still has would cost the first generation that is bound on it."""

import subprocess
import sys

import pytest

from tests.support.hosts import ISOLATED
from tests.wire.test_tcp import can_cut


@pytest.mark.skipif(not can_cut(), reason="needs nft and network namespaces")
def test_an_idle_session_ends_by_itself_if_its_far_end_was_closed_behind_a_cut():
    subprocess.run([*ISOLATED, sys.executable, "-m", "tests.emulator.node.half_open_session"], check=True)
