"""A write's key is known for long after its receipt is forgotten."""

from tasuki.rollout.intent.spent_keys import KEYS_IN_A_RECORD, RECORDS_IN_A_SHARE
from tasuki.writes import log
from tasuki.writes.deployment import KEPT_RECEIPTS, DeploymentWrites
from tasuki.writes.log import StoredWrites, WriteReceipt
from tasuki.writes.spent import SpentWriteKeys
from tests.support.known_issues import expect_once_mended, known_issue


def after_forgetting(count: int) -> DeploymentWrites:
    receipts = {str(number): WriteReceipt("request", 1, 0, {}) for number in range(count + KEPT_RECEIPTS)}
    writes = DeploymentWrites("app", StoredWrites(receipts=receipts))
    for now_s in (100, 200):
        writes.forget_old_notes(now_s)
    return writes


def test_the_next_leader_knows_the_keys_and_a_deletion_leaves_none_in_the_store():
    saved = {key: value for key, value in after_forgetting(1000).begin_save().items() if value}
    successor = DeploymentWrites("app", log.load(saved)["app"])
    assert [number for number in range(2000) if str(number) in successor.spent] == list(range(1000))
    assert set(successor.all_keys()) == saved.keys()


def test_the_traces_take_a_megabyte_at_most():
    spent, stored, count = SpentWriteKeys(), {}, KEYS_IN_A_RECORD * (RECORDS_IN_A_SHARE + 2)
    for number in range(count):
        stored |= spent.add(str(number))
    assert {number: traces for number, traces in stored.items() if traces} == spent.records
    assert sum(map(len, spent.records.values())) == 1 << 20
    assert all(str(number) in spent for number in range(count - 130_000, count, 97))
    assert "0" not in spent


@known_issue("The traces of a deployment's keys are deleted with it.")
def test_a_late_repeat_with_no_age_is_known_after_its_deployment_is_deleted():
    expect_once_mended("0" in after_forgetting(1).without_entries().spent)
