"""A drain that is given no name never takes the place of another, which would undo that one."""

from tests.cluster.test_up import tasuki


def test_a_drain_of_other_links_does_not_take_over_a_default_name(rig):
    def drain(*links):
        options = [word for link in links for word in ("--link", link)]
        return tasuki("drain", *options, "--state", rig.cluster.state.path)

    first = "pod0-agg0,pod0-leaf0"
    assert drain(first, "pod0-agg0,pod0-leaf1").returncode == 0
    assert "already named" in drain(first, "pod0-agg0,pod0-leaf2").stderr
