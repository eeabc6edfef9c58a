"""A copy of a call that comes late gets the first outcome, and changes nothing."""

import grpc
import pytest
from finsy.proto import p4r

from tests.p4runtime.test_one_switch import status_of
from tests.p4runtime.test_truthfulness import HOST, hits, with_key
from tests.support.p4runtime import DELETE, INSERT, MODIFY, Set, action, exact


@pytest.mark.parametrize(
    ("atomicity", "outcome"),
    [("CONTINUE_ON_ERROR", ["NOT_FOUND", "ALREADY_EXISTS"]), ("ROLLBACK_ON_ERROR", ["NOT_FOUND", "ABORTED"])],
)
def test_a_batch_that_was_rejected_is_not_made_once_it_could_be(switch, atomicity, outcome):
    controller, other = switch.primary(), exact("hosts", 2, action("forward", 2))
    controller.write((INSERT, HOST))
    keyed, batch = with_key(controller, "rejected"), [(DELETE, other), (INSERT, HOST)]
    assert keyed.write(*batch, atomicity=atomicity) == outcome
    controller.write((DELETE, HOST), (INSERT, other))
    assert keyed.write(*batch, atomicity=atomicity) == outcome
    assert controller.read(p4r.TableEntry(table_id=HOST.table_id)) == [other]


def test_the_count_of_a_row_that_was_missing_is_not_set_once_the_row_is_there(switch):
    controller = switch.primary()
    keyed, count = (
        with_key(controller, "count"),
        p4r.DirectCounterEntry(table_entry=HOST, data={"packet_count": 9}),
    )
    assert keyed.write((MODIFY, count)) == ["NOT_FOUND"]
    controller.write((INSERT, HOST))
    assert keyed.write((MODIFY, count)) == ["NOT_FOUND"] and hits(controller) == 0


def test_a_write_that_was_denied_is_made_only_if_it_is_sent_with_another_election_id(switch):
    controller = switch.controller()
    controller.election_id = p4r.Uint128(low=10)
    denied = with_key(controller, "denied")
    assert denied.write((INSERT, HOST)) == ["PERMISSION_DENIED"]
    controller.bid(10)
    assert denied.write((INSERT, HOST)) == ["PERMISSION_DENIED"]
    controller.bid(11)
    assert with_key(controller, "denied").write((INSERT, HOST)) == ["OK"]


def test_a_commit_that_found_no_saved_config_does_not_commit_a_later_one(switch):
    controller = switch.primary()
    keyed = with_key(controller, "commit")
    for _ in range(2):
        with pytest.raises(grpc.RpcError, match="No config is saved"):
            keyed.set_pipeline(Set.COMMIT)
        controller.set_pipeline(Set.VERIFY_AND_SAVE)


@pytest.mark.parametrize("is_a_write", [True, False])
def test_a_call_that_found_no_deployment_does_not_change_a_later_one(new_switch, is_a_write):
    def send() -> list[str]:
        if is_a_write:
            return keyed.write((DELETE, HOST))
        return status_of(keyed.set_pipeline, Set.VERIFY_AND_COMMIT)

    switch = new_switch()
    keyed = with_key(switch.primary(), f"missing {is_a_write}")
    switch.rig.clear()
    assert send() == ["NOT_FOUND"]
    controller = new_switch().primary()
    controller.write((INSERT, HOST))
    assert send() == ["NOT_FOUND"]
    assert controller.read(p4r.TableEntry(table_id=HOST.table_id)) == [HOST]
