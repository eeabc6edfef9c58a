"""Prometheus sends the token wherever its configuration says, so nobody else may be able to write that."""

import stat

from tasuki.cli.monitoring import write_configuration
from tasuki.cluster.state import ClusterInfo


def test_a_planted_configuration_is_replaced_and_cannot_be_planted_again(tmp_path):
    folder, strangers = tmp_path / "monitoring", tmp_path / "theirs"
    folder.mkdir()
    folder.chmod(0o777)
    (folder / "prometheus.yml").symlink_to(strangers)
    write_configuration(folder, ClusterInfo(("http://127.0.0.1:1",), "secret", ()), "for metrics")
    assert not strangers.exists()
    assert not folder.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH)
