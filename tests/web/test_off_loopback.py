import subprocess
import sys

import pytest

from tests.live.test_upgrade import needs_etcd
from tests.support.hosts import ISOLATED, ROOT, needs_linux_hosts
from tests.web.conftest import CHROMIUM


@needs_etcd
@needs_linux_hosts
@pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on PATH")
@pytest.mark.timeout(900)
def test_the_page_comes_over_https_and_names_a_silent_machine_and_one_that_is_off(tmp_path):
    command = [*ISOLATED, sys.executable, "-m", "tests.web.off_loopback", tmp_path]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
