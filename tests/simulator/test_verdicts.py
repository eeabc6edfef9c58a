"""Tests the judge of registers on scripted records.

It must excuse only the losses that the promises allow.
"""

import pytest

from tests.simulator.histories import Death, Histories, LossReport
from tests.simulator.nodes import Cells
from tests.simulator.verdicts import FORK, REORDER, TORN, UNDONE, Judge

REGISTER, FLOW = "a:r", ("rack", 7, 0, 1)


class Record:
    """Switches `a`, `b` and `c` each have cells. `a` has run one packet, and `b` has its write.

    The arbiter `x` follows whichever of them runs a packet.
    """

    def __init__(self) -> None:
        self.histories, self._sent = Histories(), 0
        self.cells = {name: Cells(name, 32, 8) for name in "abcx"}
        self.run("a")
        self.copy("a", "b")

    def run(
        self, switch: str, *, is_delivered: bool = True, serial: int | None = None, is_followed: bool = True
    ) -> None:
        self.histories.now_s += 1
        self._sent += 10
        write = self.histories.write(REGISTER, self.cells[switch], FLOW, serial or self._sent)
        if is_followed:
            self.copy(switch, "x")
        if is_delivered:
            self.histories.show(write)

    def copy(self, source: str, target: str) -> None:
        self.cells[target].values = dict(self.cells[source].values)
        self.histories.note_copy(self.cells[target])

    def read(self, switch: str) -> None:
        self.histories.answer(self.histories.begin_read(REGISTER, self.cells[switch]))

    def cut(self) -> None:
        self.histories.note_failure()

    def kill(self, *switches: str) -> None:
        self.histories.note_failure()
        for switch in switches:
            self.histories.note_death(switch, lambda _, switch=switch: self.cells[switch])
            self.cells[switch] = Cells(switch, 32, 8)

    def give_up_with_the_arbiter(self, switch: str) -> Death:
        self.cut()
        self.histories.note_death("x", lambda _: self.cells["x"], is_given_up=True)
        return self.histories.note_death(switch, lambda _: self.cells[switch], is_given_up=True)

    def report(self, *holders: str) -> None:
        kept = {name: self.histories.latest_in(self.cells[name]) for name in holders}
        self.histories.reports[REGISTER].append(LossReport(self.histories.now_s, kept))
        self.histories.now_s += 1

    def broken(self, *, has_one_copy: bool = False) -> set[str]:
        judge = Judge(self.histories, REGISTER, has_one_copy=has_one_copy, is_gone=False)
        return {verdict.promise for verdict in judge.verdicts()}


@pytest.fixture
def record() -> Record:
    return Record()


def lose_an_owner_and_its_arbiter(record: Record) -> None:
    record.cut()
    record.run("a")
    record.kill("a", "x")


def test_a_write_that_nothing_has_shown_may_be_lost_in_silence(record):
    record.run("a", is_delivered=False)
    record.run("b")
    assert not record.broken()


def test_a_write_that_only_a_later_packet_has_shown_may_not_be_lost(record):
    record.run("a", is_delivered=False)
    record.run("a")
    record.run("b")
    assert record.broken() == {UNDONE}


def test_a_write_that_only_an_answer_has_shown_may_not_be_lost(record):
    record.run("a", is_delivered=False)
    record.read("a")
    record.run("b")
    assert record.broken() == {UNDONE}


def test_an_answer_from_a_stale_copy_is_wrong(record):
    record.run("a")
    record.read("b")
    assert record.broken() == {UNDONE}


def test_a_report_excuses_no_fork_between_living_holders(record):
    record.cut()
    record.cut()
    for switch in "abab":
        record.run(switch)
    record.report()
    assert record.broken() == {FORK}


@pytest.mark.parametrize(("has_one_copy", "broken"), [(False, {UNDONE}), (True, set())])
def test_a_write_may_be_shown_from_one_switch_only_where_there_is_one_copy(record, has_one_copy, broken):
    record.run("a", is_followed=False)
    assert record.broken(has_one_copy=has_one_copy) == broken


def test_a_cut_does_not_excuse_the_writes_that_one_switchs_crash_takes(record):
    record.cut()
    record.run("a")
    record.kill("a")
    record.report("b")
    record.run("b")
    assert record.broken() == {UNDONE}


@pytest.mark.parametrize("killed", ["a", "ax"])
@pytest.mark.parametrize(("has_one_copy", "broken"), [(False, {UNDONE}), (True, set())])
def test_one_crash_may_cost_writes_only_where_there_is_one_copy(record, has_one_copy, broken, killed):
    record.run("a")
    record.kill(*killed)
    record.report("b")
    record.run("b")
    assert record.broken(has_one_copy=has_one_copy) == broken


@pytest.mark.parametrize(("is_reported", "broken"), [(False, {UNDONE}), (True, set())])
def test_writes_may_die_with_an_owner_and_its_arbiter_if_that_is_reported(record, is_reported, broken):
    lose_an_owner_and_its_arbiter(record)
    if is_reported:
        record.report("b")
    record.run("b")
    assert record.broken() == broken


@pytest.mark.parametrize(("was_delivered", "broken"), [(False, set()), (True, {FORK})])
def test_a_recovery_may_go_on_from_writes_that_were_not_shown_beside_the_lost_ones(
    record, was_delivered, broken
):
    record.run("b", is_delivered=was_delivered)
    lose_an_owner_and_its_arbiter(record)
    record.report("b")
    record.run("b")
    assert record.broken() == broken


def test_a_failure_excuses_no_write_that_was_shown_before_it_with_one_copy_of_the_cells(record):
    record.run("a")
    lose_an_owner_and_its_arbiter(record)
    record.report("b")
    record.run("b")
    assert record.broken() == {UNDONE}


def test_writes_may_die_with_two_holders_that_are_killed_in_turn(record):
    record.kill("a")
    record.kill("b")
    record.report()
    record.run("c")
    assert not record.broken()


def test_one_report_excuses_one_loss(record):
    lose_an_owner_and_its_arbiter(record)
    record.report("b")
    record.copy("b", "c")
    record.run("b")
    record.kill("b", "x")
    record.run("c")
    assert record.broken() == {UNDONE}


def test_a_recovery_may_not_lose_what_a_living_holder_has(record):
    lose_an_owner_and_its_arbiter(record)
    record.report("b")
    record.run("c")
    assert record.broken() == {UNDONE}


@pytest.mark.parametrize(("packets_after_its_return", "broken"), [(1, set()), (5, {FORK})])
def test_a_holder_that_was_given_up_must_stop_once_it_is_back(record, packets_after_its_return, broken):
    death = record.give_up_with_the_arbiter("a")
    record.report("a", "b")
    for switch in "abab":
        record.run(switch)
    death.returned_s = record.histories.now_s
    for switch in "a" * packets_after_its_return + "b":
        record.run(switch)
    assert record.broken() == broken


@pytest.mark.parametrize(
    ("has_new_cells", "is_given_up_again", "broken"),
    [(True, True, set()), (True, False, {UNDONE}), (False, True, {FORK})],
)
def test_a_holder_that_was_given_up_may_serve_again_only_with_new_cells(
    record, has_new_cells, is_given_up_again, broken
):
    def give_up():
        death = record.give_up_with_the_arbiter("a")
        record.report("b")
        death.returned_s = record.histories.now_s

    give_up()
    for switch in "bb":
        record.run(switch)
    if has_new_cells:
        record.copy("b", "a")
    for switch in "aaaa":
        record.run(switch)
    give_up() if is_given_up_again else record.report("b")
    record.run("b")
    assert record.broken() == broken


def test_a_packet_that_meets_a_later_one_of_its_flow_is_reordered(record):
    record.run("a", is_delivered=False, serial=21)
    record.run("a", serial=20)
    assert record.broken() == {REORDER}


def test_a_copy_that_has_missed_one_cell_is_torn(record):
    record.run("a", serial=12)
    record.cells["b"].values["latest"] = record.cells["a"].values["latest"]
    record.run("b", serial=15)
    assert record.broken() == {TORN}


@pytest.mark.parametrize(("was_cut_off", "broken"), [(True, set()), (False, {UNDONE})])
def test_a_standby_that_is_killed_later_excuses_only_the_writes_that_it_had(record, was_cut_off, broken):
    if was_cut_off:
        record.cut()
    record.run("a")
    record.kill("a", "x")
    record.kill("b")
    record.report()
    record.run("c")
    assert record.broken() == broken
