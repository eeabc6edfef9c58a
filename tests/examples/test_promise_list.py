"""The list of promises, the check's verdicts and the lies that prove them stay in step."""

import re
from pathlib import Path

from benchmarks.promises.lies import LIES
from benchmarks.promises.verdicts import PROMISES, TARGETS

CHECKER = Path(__file__).parents[2] / "benchmarks/promises"
CHECKS = {check.__name__ for check in PROMISES + TARGETS}


def rows():
    return re.findall(r"^\| P(\d+) \|.*\| (.*) \|$", (CHECKER / "promise-list.md").read_text(), re.MULTILINE)


def test_no_promise_has_left_the_list():
    numbers = [int(number) for number, _ in rows()]
    assert numbers == list(range(1, max(126, len(numbers)) + 1))


def test_the_list_names_only_checks_that_exist():
    named = {name for _, checks in rows() for name in re.findall(r"`([a-z]+(?:_[a-z]+)+)`", checks)}
    assert named - {"switch_failure", "deliver_to"} <= CHECKS


def test_every_check_has_a_planted_fault_that_it_must_find():
    assert set(LIES) == CHECKS


def test_every_check_is_described():
    assert set(re.findall(r"`(\w+)`", (CHECKER / "README.md").read_text())) >= CHECKS
