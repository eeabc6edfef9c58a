"""Machine code is compiled once on a machine, and a switch runs none that the cluster did not make."""

import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor

import pytest

from tasuki import p4
from tasuki.emulator.engine import CodeCache, Segment
from tests.support.programs import samples

SECRET = b"the cluster's"


def writing(number):
    return Segment(samples.running(p4.Assign(samples.OUT, p4.Const(number))))


def answer(cache, number):
    """Runs the program that writes this number, on whatever code the cache gives for it."""
    segment = writing(number)
    segment.machine_code.install(cache.machine_code(segment.image.compiled))
    return samples.out_of(segment.bind(segment.load_bank(p4.Entries())).process(1, samples.frame()))


def answer_and_whether_llvm_loaded(cache):
    return answer(cache, 5), "llvmlite" in sys.modules


def entries_in(cache):
    return set(cache.folder.glob("[!.]*"))


def test_of_processes_that_want_the_same_code_only_one_compiles(tmp_path):
    cache = CodeCache(tmp_path / "code", SECRET)
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        outcomes = sorted(pool.map(answer_and_whether_llvm_loaded, [cache] * 3))
    assert outcomes == [(5, False), (5, False), (5, True)]


@pytest.mark.parametrize("forgery", ["another program's", "a stranger's", "cut short", "changed", "a link"])
def test_an_entry_that_was_tampered_with_is_compiled_again(tmp_path, forgery):
    cache, strangers = CodeCache(tmp_path / "code", SECRET), CodeCache(tmp_path / "other", b"a guess")
    answer(cache, 5)
    (entry,) = entries_in(cache)
    genuine = entry.read_bytes()
    answer(cache, 6)
    answer(strangers, 6)
    (of_another_program,), (of_a_stranger,) = entries_in(cache) - {entry}, entries_in(strangers)
    forged = {
        "another program's": of_another_program.read_bytes(),
        "a stranger's": of_a_stranger.read_bytes(),
        "cut short": genuine[:-1],
        "changed": genuine[:32] + b"\xcc" + genuine[33:],
    }
    if forgery in forged:
        entry.write_bytes(forged[forgery])
    else:
        entry.unlink()
        entry.symlink_to(of_a_stranger)
    assert answer(cache, 5) == 5
    assert entry.read_bytes() == genuine != of_a_stranger.read_bytes()
