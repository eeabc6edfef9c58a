"""A backup from after a rotation is restored to a folder from before it."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from tasuki.cluster import RunningCluster, StateFolder, ended_token
from tests.cluster.test_backups import store
from tests.cluster.test_rotation import NEW, OLD
from tests.cluster.test_up import tasuki
from tests.support.cluster import running_rig


@pytest.mark.parametrize("is_running", [False, True])
def test_one_machine_gets_a_new_token_and_no_earlier_one_works(tmp_path, is_running):
    folder, image = tmp_path / "state", tmp_path / "image"
    with running_rig(folder) as rig:
        tokens = [rig.cluster.token]
    shutil.copytree(folder, image, ignore=shutil.ignore_patterns("*.sock"))
    with running_rig(folder) as rig:
        for _ in range(2):
            rig.cluster.rotate_alone()
            tokens.append(rig.cluster.token)
        store(rig, "backup", tmp_path / "file").check_returncode()
    with running_rig(image) if is_running else nullcontext():
        done = tasuki("store", "restore", tmp_path / "file", "--yes", "--state", image)
        assert done.returncode == 0 and "a new one" in done.stderr
        with nullcontext() if is_running else running_rig(image):
            assert tasuki("status", "--state", image).returncode == 0
            for token in tokens:
                assert "token" in tasuki("status", "--state", image, "--token", token).stderr
            RunningCluster(image).rotate_alone()


def test_a_machine_with_an_old_cluster_file_is_told_to_take_the_latest(tmp_path):
    [warning] = ended_token.after_a_restore(OLD, StateFolder(tmp_path), NEW.secrets_number)
    assert "latest cluster file" in warning
    assert not ended_token.after_a_restore(NEW, StateFolder(tmp_path), NEW.secrets_number)
    assert not list(tmp_path.iterdir())


def test_a_second_restore_keeps_the_note_of_a_later_rotation(tmp_path):
    state = StateFolder(tmp_path)
    alone = SimpleNamespace(is_alone=True, keys=OLD.keys)
    for rotations in (3, 1):
        ended_token.after_a_restore(alone, state, OLD.secrets_number + rotations)
    assert int(state.ended_token_file.read_text()) == OLD.secrets_number + 3
