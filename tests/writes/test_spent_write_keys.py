"""A write's key is known for long after its receipt is forgotten."""

from dataclasses import replace

from tasuki.rollout.intent.spent_keys import KEYS_IN_A_RECORD, RECORDS_IN_A_SHARE
from tasuki.writes import log
from tasuki.writes.deployment import KEPT_RECEIPTS, DeploymentWrites
from tasuki.writes.log import StoredWrites, WriteReceipt
from tasuki.writes.spent import MOST_RECORDS_OF_THE_DELETED, KeysOfTheDeleted, SpentWriteKeys
from tasuki.writes.writer import SaveWrites, Writer
from tests.rollout.scenario import small_clos
from tests.rollout.test_open_waits import Writing


def after_forgetting(count: int) -> DeploymentWrites:
    receipts = {str(number): WriteReceipt("request", 1, 0, {}) for number in range(count + KEPT_RECEIPTS)}
    writes = DeploymentWrites("app", StoredWrites(receipts=receipts))
    for now_s in (100, 200):
        writes.forget_old_notes(now_s)
    return writes


def test_the_next_leader_knows_the_keys():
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


def test_the_traces_of_deleted_deployments_are_bounded_and_the_oldest_go_first():
    deleted, dropped = KeysOfTheDeleted(), []
    for number in range(MOST_RECORDS_OF_THE_DELETED + 2):
        (spent := SpentWriteKeys()).add(str(number))
        dropped += deleted.add(f"app@{number}", spent)
    assert dropped == [("app@0", 0), ("app@1", 0)]
    assert [deleted.have("app", key) for key in "0123"] == [False, False, True, True]
    assert not deleted.have("other", "2")


def test_a_late_repeat_with_no_age_is_known_after_its_deployment_is_deleted_to_every_later_leader():
    cluster = Writing(small_clos())
    cluster.deploy("a", "x")
    earlier = DeploymentWrites("a@earlier", StoredWrites())
    earlier._keep_receipt("forgotten", WriteReceipt("request", 1, 0, {}))
    earlier._forget_receipt("forgotten")
    earlier._keep_receipt("recent", WriteReceipt("request", 1, 0, {}))
    stored = {key: value for key, value in earlier.begin_save().items() if value}
    for _ in range(2):
        machine = Writer(stored, cluster.situation)
        assert machine.may_have_forgotten("a", "forgotten", age_s=0)
        machine.follow(replace(cluster.situation, now_s=cluster.now_s + 100))
        known = [key for key in ("forgotten", "recent", "new") if machine.may_have_forgotten("a", key, 0)]
        assert known == ["forgotten", "recent"]
        for save in (each for each in machine.advance(cluster.now_s) if isinstance(each, SaveWrites)):
            stored = {key: value for key, value in (stored | save.changes).items() if value}
        assert list(stored) == [log.spent_key("a@earlier", 0)]
