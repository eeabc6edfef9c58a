"""A machine's loader: it does equal work once, and no job or death costs the others more than time."""

import contextlib
import os
import signal
import socket
import time
from array import array
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from tasuki.emulator.device import loading
from tasuki.emulator.loader import LoaderLimits, WithWords, own_loader
from tasuki.errors import InputError, UnavailableError
from tasuki.system import priorities

pytestmark = pytest.mark.timeout(60)


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def worker_of(_step: int) -> int:
    return os.getpid()


def once_let_go(folder: Path, name: str = "") -> bytes:
    """Return what no other call returns, once the folder has a file called `go`."""
    (folder / f"begun{name}").touch()
    wait_until((folder / "go").exists)
    return os.urandom(16)


def wait_until(holds) -> None:
    while not holds():
        time.sleep(0.01)


def has_ended(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    return True


@pytest.fixture
def loader():
    with own_loader(LoaderLimits(usual_workers=2)) as running:
        yield running


def test_the_steps_of_a_segment_run_in_one_other_process(loader, tmp_path):
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(loader.run, "other", once_let_go, tmp_path)
        wait_until((tmp_path / "begun").exists)
        first = loader.run("a", worker_of, 0)
        (tmp_path / "go").touch()
        other.result()
    assert os.getpid() != first
    assert {loader.run("a", worker_of, step) for step in range(1, 5)} == {first}


def test_switches_that_ask_together_or_later_share_one_result(loader, tmp_path):
    with ThreadPoolExecutor(3) as pool:
        asking = [pool.submit(loader.run, "a", once_let_go, tmp_path) for _ in range(3)]
        assert not wait(asking, timeout=0.2).done
        (tmp_path / "go").touch()
    assert {each.result() for each in asking} == {loader.run("a", once_let_go, tmp_path)}


def test_no_result_is_shared_with_another_segment_or_for_other_arguments(loader):
    assert loader.run("a", os.urandom, 16) != loader.run("b", os.urandom, 16)
    assert len(loader.run("a", os.urandom, 17)) == 17


def some_words() -> WithWords[str]:
    return WithWords("result", 3, array("Q", [1, 2, 3]))


def test_each_switch_gets_words_of_its_own(loader):
    one, other = loader.run("a", some_words), loader.run("a", some_words)
    one.words[0] = 9
    assert list(array("Q", other.words[:24])) == [1, 2, 3]


def test_a_refusal_reaches_the_switch(loader):
    with pytest.raises(InputError, match="program"):
        loader.run("a", loading.segment_image, b"{}")


def test_a_failure_is_not_kept(loader, tmp_path):
    with pytest.raises(FileNotFoundError):
        loader.run("a", Path.read_text, tmp_path / "file")
    (tmp_path / "file").write_text("there")
    assert loader.run("a", Path.read_text, tmp_path / "file") == "there"


def test_a_link_that_the_switch_closes_is_closed(loader):
    near, far = socket.socketpair()
    with far:
        loader.run("a", os.getpid)
        near.close()
        assert far.recv(1, socket.MSG_DONTWAIT) == b""


def test_a_job_that_kills_its_worker_fails_alone(loader, tmp_path):
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(loader.run, "other", once_let_go, tmp_path)
        wait_until((tmp_path / "begun").exists)
        with pytest.raises(UnavailableError):
            loader.run("a", die)
        (tmp_path / "go").touch()
        assert other.result()
    assert loader.run("a", abs, -1) == 1


def test_a_loader_that_is_killed_fails_what_was_under_way_and_is_replaced(loader, tmp_path):
    dispatcher = loader.run("a", os.getppid)
    with ThreadPoolExecutor(1) as pool:
        under_way = pool.submit(loader.run, "a", once_let_go, tmp_path)
        wait_until((tmp_path / "begun").exists)
        os.kill(dispatcher, signal.SIGKILL)
        with pytest.raises(UnavailableError):
            under_way.result()
    (tmp_path / "go").touch()
    assert loader.run("a", os.getppid) != dispatcher


def test_a_job_that_hangs_is_given_up():
    with own_loader(LoaderLimits(longest_job_s=0.05)) as loader, pytest.raises(UnavailableError):
        loader.run("a", signal.raise_signal, signal.SIGSTOP)


def test_endless_jobs_block_no_other(loader, tmp_path):
    with ThreadPoolExecutor(5) as pool:
        for name in "12345":
            pool.submit(loader.run, "hostile", once_let_go, tmp_path, name)
        wait_until(lambda: len(list(tmp_path.iterdir())) == 5)
        assert loader.run("a", abs, -1) == 1
        (tmp_path / "go").touch()


@pytest.mark.parametrize("ending", ["it is done", "it is killed"])
def test_a_job_waits_for_the_last_worker_that_memory_allows(tmp_path, ending):
    with own_loader(LoaderLimits(usual_workers=1, most_workers=1)) as loader, ThreadPoolExecutor(2) as pool:
        worker = loader.run("other", os.getpid)
        pool.submit(loader.run, "other", once_let_go, tmp_path)
        wait_until((tmp_path / "begun").exists)
        waiting = pool.submit(loader.run, "a", abs, -2)
        assert wait([waiting], timeout=1).not_done
        os.kill(worker, signal.SIGKILL) if ending == "it is killed" else (tmp_path / "go").touch()
        assert waiting.result(timeout=30) == 2


def grow() -> int:
    return os.getpid() if b"x" * (200 << 20) else 0


def test_a_worker_that_has_grown_large_ends_after_its_job(loader):
    worker = loader.run("a", grow)
    wait_until(lambda: has_ended(worker))
    assert loader.run("a", os.getpid) != worker


def own_and_parents_id() -> tuple[int, int]:
    return os.getpid(), os.getppid()


def test_an_idle_loader_leaves_no_process_and_starts_again():
    with own_loader(LoaderLimits(keep_s=0.05)) as loader:
        first = loader.run("a", own_and_parents_id)
        wait_until(lambda: all(map(has_ended, first)))
        assert set(first).isdisjoint(loader.run("a", own_and_parents_id))


_open_when_it_stepped_back: list[str] = []


def _descriptors_then() -> list[str]:
    return _open_when_it_stepped_back


def test_a_worker_closes_the_switchs_sockets_before_it_lowers_its_priority(loader, monkeypatch):
    with socket.socket() as link:
        path = f"/proc/self/fd/{link.fileno()}"

        def become_loader() -> None:
            _open_when_it_stepped_back.extend(filter(os.path.lexists, [path]))

        monkeypatch.setattr(priorities, "become_loader", become_loader)
        assert loader.run("a", _descriptors_then) == []
