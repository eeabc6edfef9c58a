"""A machine that is lost can be replaced whatever else is under way, and has no say once it is removed."""

from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tasuki import api
from tasuki.cluster import Role, agent
from tasuki.cluster.layout import membership
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.cluster.layout.next_change import SeenCluster, require_ready
from tasuki.cluster.processes.messages import Life
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.control.http.routes.machines import report_machine
from tasuki.errors import ConflictError, UnavailableError
from tasuki.place import Network
from tasuki.rollout import Situation, State
from tasuki.rollout.hardware.machines import may_be_removed
from tasuki.rollout.model.records import MachineRecord
from tasuki.rollout.view.observed import Observed
from tasuki.software import THIS_SOFTWARE
from tests.support.cluster import FABRIC


@pytest.fixture(scope="module")
def first():
    control = {f"c{number}": f"127.0.0.{number + 10}" for number in range(3)}
    return draft_cluster(FABRIC, {"a": "127.0.0.2"}, control_hosts=control, first_port=7400)


@pytest.fixture(scope="module")
def added(first):
    return membership.with_machine(first, "d", "127.0.0.3")


def test_a_store_member_goes_to_no_machine_that_does_not_answer(added):
    seen = SeenCluster((), set(), away={"d"})
    require_ready(added, removed := membership.without_machine(added, "c2", away=seen.away), seen)
    assert removed.seat("store-2").machine == "a"
    with pytest.raises(ConflictError, match="d does not answer"):
        require_ready(added, membership.without_machine(added, "c2", control_to="d"), seen)


def test_with_no_leader_only_a_change_that_moves_an_orchestrator_is_made(first, added):
    seen = SeenCluster((), {"store-0"}, {"c0"}, no_leader="Nobody leads.")
    require_ready(first, membership.without_machine(first, "c0", away=seen.away), seen)
    with pytest.raises(UnavailableError):
        require_ready(first, added, seen)
    with pytest.raises(ConflictError, match="store-0 is down"):
        require_ready(first, membership.without_machine(first, "c1", away=seen.away), seen)


@pytest.mark.parametrize(
    ("case", "silent", "may_restart"),
    [
        ("down", {"store-2"}, False),
        ("off", {"store-2"}, True),
        ("off", {"store-1", "store-2"}, False),
        ("on a new machine", {"store-2"}, True),
    ],
)
async def test_a_member_waits_for_no_other_that_waits_for_it(
    first, added, monkeypatch, case, silent, may_restart
):
    async def silent_members(*_):
        return silent

    monkeypatch.setattr(agent, "silent_members", silent_members)
    supervisor = Supervisor.__new__(Supervisor)
    supervisor.blueprint = first
    supervisor._lives = {
        name: Life("boot", known_hosts=supervisor._hosts()) for name in first.names(Role.STORE)
    }
    if case == "on a new machine":
        supervisor.blueprint = membership.without_machine(added, "c2", control_to="d")
    restarting = agent.Agent("c0", Mock(), supervisor, Mock(), Mock())
    assert await restarting._may_restart_member("store-0", ["c2"] * (case == "off")) == may_restart


def test_an_orchestrator_of_a_machine_that_a_later_layout_may_lack_does_not_lead():
    state = State(machines={"a": MachineRecord(THIS_SOFTWARE, layout="10-abc", changed_s=1.0)})
    assert may_be_removed(state, "z", "9-def")
    assert not may_be_removed(state, "a", "9-def") and not may_be_removed(state, "z", "10-abc")
    from_a_backup = State(machines={"a": MachineRecord(THIS_SOFTWARE, layout="10-abc")})
    assert not may_be_removed(from_a_backup, "z", "1")


async def test_a_removed_machine_is_refused_although_another_has_its_name(first):
    again = membership.with_machine(membership.without_machine(first, "c2"), "c2", "127.0.0.9")
    settings = SimpleNamespace(removed_machines=again.removed_machines, added_in=again.added_in)
    said = api.MachineReport(software=agent._SOFTWARE, layout=first.layout)
    with pytest.raises(ConflictError, match=api.REMOVED_MACHINE):
        await report_machine("c2", said, SimpleNamespace(server=SimpleNamespace(settings=settings)))


async def test_an_orchestrator_of_a_removed_machine_does_not_lead_although_another_has_its_name(first):
    again = membership.with_machine(membership.without_machine(first, "c2"), "c2", "127.0.0.9")
    settings = SimpleNamespace(removed_machines=(), added_in=again.added_in, machines=again.machines)
    server = SimpleNamespace(settings=settings, machines_heard_s={}, machines_secrets={})
    situation = Situation(Network(FABRIC), State(), Observed(), 1.0)

    async def store(decide):
        nonlocal situation
        situation = replace(situation, state=decide(situation))
        raise UnavailableError("The answer is of no interest.")

    for name in ("a", "c2"):
        context = SimpleNamespace(server=server, situation=situation, leader=SimpleNamespace(change=store))
        with pytest.raises(UnavailableError):
            await report_machine(
                name, api.MachineReport(software=agent._SOFTWARE, layout=again.layout), context
            )
        assert may_be_removed(situation.state, "c2", first.layout)
    assert not may_be_removed(situation.state, "c2", again.layout)
    assert not may_be_removed(situation.state, "a", first.layout)
