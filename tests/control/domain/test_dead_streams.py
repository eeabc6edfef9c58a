"""A keepalive does not vouch for a stream that passes nothing."""

import json
import re
import subprocess
import sys

import pytest

from tests.support.hosts import ISOLATED
from tests.wire.test_tcp import can_cut


@pytest.mark.skipif(not can_cut(), reason="needs nft and network namespaces")
@pytest.mark.parametrize("speaker", ["switch", "controller"])
def test_a_switch_whose_stream_is_dead_is_reported_although_datagrams_reach_it(speaker):
    command = [*ISOLATED, sys.executable, "-m", "tests.control.domain.dead_streams", speaker]
    printed = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    (down,) = re.findall(rb'\["[^]]*\]', printed)  # A node's log may share its line.
    assert "s0" in json.loads(down)
