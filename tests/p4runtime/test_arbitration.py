"""Who is the primary, and who is told."""

import asyncio
from unittest.mock import Mock

import pytest
from finsy.proto import p4r, stratum
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import streams
from tasuki.control.p4runtime.switch import Controllers
from tasuki.p4runtime.arbitration import Arbitration

OLD, NEW, THIRD = "old", "new", "third"


def bid(low=None, role=None, **rights):
    update = p4r.MasterArbitrationUpdate(election_id=None if low is None else {"low": low})
    if role:
        update.role.name = role
    if rights:
        update.role.config.Pack(stratum.P4RoleConfig(**rights))
    return update


def standing(arbiter, controller):
    update = arbiter.standing(controller, 1)
    return Status(update.status.code), update.election_id.low


def refusal(call, *arguments):
    with pytest.raises(GRPCError) as raised:
        call(*arguments)
    return raised.value.status


def test_a_higher_bid_deposes_the_primary_and_both_are_told():
    arbiter = Arbitration()
    assert arbiter.bid(OLD, bid(5)) == [OLD]
    assert arbiter.bid(THIRD, bid(2)) == [THIRD]
    assert arbiter.bid(NEW, bid(6)) == [OLD, THIRD, NEW]
    assert (standing(arbiter, OLD), standing(arbiter, NEW)) == ((Status.ALREADY_EXISTS, 6), (Status.OK, 6))
    arbiter.require_primary(p4r.WriteRequest(election_id={"low": 6}))
    for stale in (p4r.WriteRequest(election_id={"low": 5}), p4r.WriteRequest()):
        assert refusal(arbiter.require_primary, stale) is Status.PERMISSION_DENIED


def test_no_backup_takes_over_without_bidding_as_high():
    arbiter = Arbitration()
    arbiter.bid(NEW, bid(6))
    arbiter.bid(OLD, bid(5))
    assert arbiter.leave(NEW) == [OLD]
    assert standing(arbiter, OLD) == (Status.NOT_FOUND, 6)
    arbiter.bid(OLD, bid(6))
    assert standing(arbiter, OLD) == (Status.OK, 6)


def test_a_backup_that_is_first_to_reach_a_new_leader_stays_a_backup():
    arbiter = Arbitration()
    arbiter.bid(OLD, bid(5), highest_known=6)
    assert not arbiter.is_primary(OLD)
    arbiter.bid(NEW, bid(6), highest_known=6)
    assert arbiter.is_primary(NEW)


def test_a_primary_is_still_awaited_once_its_backup_has_come_back_and_left():
    arbiter = Arbitration({"": 10})
    assert arbiter.awaited_ids() == {"": 10}
    arbiter.bid(OLD, bid(5), highest_known=10)
    arbiter.leave(OLD)
    assert arbiter.awaited_ids() == {"": 10}


def test_a_bid_that_is_taken_or_absent_makes_no_primary():
    arbiter = Arbitration()
    arbiter.bid(THIRD, bid())
    assert not arbiter.is_primary(THIRD)
    arbiter.bid(OLD, bid(5))
    assert refusal(arbiter.bid, NEW, bid(5)) is Status.INVALID_ARGUMENT


def test_each_role_has_its_own_primary_and_only_the_rights_that_it_asked_for():
    arbiter = Arbitration()
    arbiter.bid(OLD, bid(5))
    arbiter.bid(NEW, bid(5, "watcher", receives_packet_ins=True))
    arbiter.bid(THIRD, bid(5, "loader", can_push_pipeline=True))
    assert arbiter.receivers() == {"": OLD, "watcher": NEW}

    def setting(role):
        return p4r.SetForwardingPipelineConfigRequest(role=role, election_id={"low": 5})

    arbiter.require_primary(setting("loader"))
    assert refusal(arbiter.require_primary, setting("watcher")) is Status.PERMISSION_DENIED
    assert refusal(arbiter.require_primary, setting("nobody")) is Status.NOT_FOUND
    assert refusal(arbiter.bid, OLD, bid(5, "watcher")) is Status.FAILED_PRECONDITION
    assert refusal(arbiter.bid, "other", bid(9, "narrow", exclusive_p4_ids=[1])) is Status.INVALID_ARGUMENT


def test_a_backup_cannot_take_rights_from_a_primary_that_named_no_role():
    arbiter = Arbitration()
    arbiter.bid(OLD, bid(5))
    arbiter.bid(NEW, bid(1, receives_packet_ins=False))
    assert arbiter.receivers() == {"": OLD}
    arbiter.require_primary(p4r.SetForwardingPipelineConfigRequest(election_id={"low": 5}))


def test_a_newcomer_becomes_the_primary_only_once_the_inherited_one_is_given_up():
    arbiter = Arbitration({"": 100})
    arbiter.bid(NEW, bid(1))
    assert standing(arbiter, NEW) == (Status.ALREADY_EXISTS, 100)
    assert arbiter.awaited_ids() == {"": 100}
    assert arbiter.give_up_inherited() == [NEW]
    assert standing(arbiter, NEW) == (Status.OK, 1)


def test_a_primary_that_has_come_back_is_not_given_up():
    arbiter = Arbitration({"": 100})
    arbiter.bid(NEW, bid(1))
    arbiter.bid(OLD, bid(100))
    assert not arbiter.awaited_ids() and not arbiter.give_up_inherited()
    assert arbiter.is_primary(OLD)


def test_a_backup_hears_that_there_is_no_primary_only_once_none_is_awaited():
    arbiter = Arbitration({"": 10}, until_s=35)
    arbiter.bid(OLD, bid(9), highest_known=10)
    assert standing(arbiter, OLD) == (Status.ALREADY_EXISTS, 10)
    arbiter.bid(NEW, bid(10))
    assert not arbiter.leave(NEW, may_return=True, until_s=50) and not arbiter.give_up_awaited(49)
    assert standing(arbiter, OLD) == (Status.ALREADY_EXISTS, 10) and not arbiter.vacant_roles()
    assert arbiter.give_up_awaited(50) == [OLD]
    assert standing(arbiter, OLD) == (Status.NOT_FOUND, 10) and arbiter.vacant_roles() == {""}


@pytest.mark.parametrize("winner", [OLD, NEW])
def test_a_winning_bid_with_no_role_has_all_rights(winner):
    arbiter = Arbitration()
    arbiter.bid(OLD, bid(1, receives_packet_ins=False))
    arbiter.bid(winner, bid(2))
    assert arbiter.receivers() == {"": winner} and not arbiter.standing(winner, 1).role.HasField("config")
    arbiter.require_primary(p4r.SetForwardingPipelineConfigRequest(election_id={"low": 2}))


async def test_a_new_streams_bid_for_an_awaited_id_lets_its_holder_go_first():
    switch = Mock(controllers=Controllers(arbiter := Arbitration({"": 10})))
    newcomer, request = (
        Mock(switch=switch, has_bid=False, is_replaced=asyncio.Event()),
        p4r.StreamMessageRequest(arbitration=bid(10)),
    )
    bidding = asyncio.create_task(streams._bid(newcomer, request))
    await asyncio.sleep(0)
    arbiter.bid(OLD, bid(10), highest_known=10)
    with pytest.raises(GRPCError, match="already used"):
        await bidding
