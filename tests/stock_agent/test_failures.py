"""A failure of a stock switch, its agent or its cable may cost packets and cells, but never in silence."""

import signal
import time
from contextlib import ExitStack, closing
from functools import partial

import pytest

from tasuki.wire.process_probe import ProcessState, ProcessStates
from tests.stock_agent.numbering import NAME, Numbering
from tests.support.cluster import RACKS
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.stock import LABS
from tests.support.waiting import eventually

PAUSE_S, SHORT_CUT_S = 10, 0.2


def restart_the_switch(rig, name, meanwhile):
    rig.lab.stop(name)
    meanwhile()
    rig.lab.start(name)


def kill_the_agent(rig, name, meanwhile):
    rig.cluster.stop(name)
    meanwhile()
    rig.cluster.start(name)


def pause_the_agent(rig, name, meanwhile):
    rig.cluster.signal(signal.SIGSTOP, name)
    meanwhile()
    rig.cluster.signal(signal.SIGCONT, name)


def pause_the_switch(rig, name, meanwhile):
    rig.lab.switches[name].send_signal(signal.SIGSTOP)
    meanwhile()
    rig.lab.switches[name].send_signal(signal.SIGCONT)


def cut_the_cables(rig, name, meanwhile):
    for state, then in (("down", meanwhile), ("up", lambda: None)):
        for _, port in rig.fabric.switches[name].stock.ports:
            rig.lab.run_beside(name, "ip", "link", "set", f"p{port}", state)
        then()


def outlast(rig, fault, victim):
    """Return the register's numbers that have come out, and how often its loss was reported.

    Packets must go round a relay while it is away.
    """
    tenant = Numbering(rig)
    with tenant.sending():
        fault(
            rig,
            getattr(tenant, victim),
            tenant.await_more if victim == "relay" else partial(time.sleep, PAUSE_S),
        )
        tenant.await_more()
        tenant.edit()
    tenant.await_that_all_is_accounted_for()
    assert len({serial for serial, _ in tenant.arrivals}) == len(tenant.arrivals)
    return [number for _, number in tenant.arrivals], rig.client.deployment(NAME).register_losses


@pytest.mark.parametrize(
    ("fault", "victim"),
    [
        (restart_the_switch, "relay"),
        (kill_the_agent, "relay"),
        (pause_the_agent, "relay"),
        (pause_the_agent, "owner"),
    ],
)
def test_a_register_outlasts_all_but_a_crash_of_its_owner(rig, fault, victim):
    numbers, losses = outlast(rig, fault, victim)
    assert len(set(numbers)) == len(numbers) and not losses


@pytest.mark.parametrize("new_lab", LABS[1:], indirect=True)
@pytest.mark.parametrize(
    ("fault", "victim"), [(pause_the_switch, "relay"), (pause_the_switch, "owner"), (cut_the_cables, "relay")]
)
def test_a_switch_that_stalls_or_loses_its_cables_is_found_although_its_agent_runs(rig, fault, victim):
    numbers, losses = outlast(rig, fault, victim)
    assert len(set(numbers)) == len(numbers) and not losses


@pytest.mark.parametrize("fault", [restart_the_switch, kill_the_agent])
def test_the_loss_of_registers_and_counts_is_reported_and_the_tenant_comes_back(rig, fault):
    assert outlast(rig, fault, "owner")[1]
    assert rig.client.counters(NAME).losses
    eventually(lambda: rig.client.deployment(NAME).state == "live")


@pytest.mark.parametrize("new_lab", LABS[:1], indirect=True)
def test_what_a_cut_loses_is_counted_although_it_is_too_short_to_end_a_session(rig):
    tenant = Numbering(rig)
    paths = [route.path for route in rig.client.routes(NAME).routes if route.share]
    with tenant.sending(), ExitStack() as cuts:
        for switch in {switch for path in paths for switch in path[1:]}:
            cuts.enter_context(rig.lab.cables_cut(switch))
        time.sleep(SHORT_CUT_S)
    tenant.await_that_all_is_accounted_for()
    assert rig.client.deployment(NAME).drops == {"switch_failure": tenant.sent - len(tenant.arrivals)}


@pytest.mark.parametrize("new_lab", LABS[1:], indirect=True)
def test_an_edit_goes_live_while_an_idle_switch_has_no_cables(rig):
    tenant, live_versions = Numbering(rig), []
    (idle,) = set(rig.fabric.endpoints[RACKS[0]].switches) - {tenant.owner}

    def edit():
        rig.client.apply(NAME, tenant.body())
        time.sleep(2 * PAUSE_S)
        live_versions.append(rig.client.deployment(NAME).live_version)

    cut_the_cables(rig, idle, edit)
    eventually(lambda: rig.client.deployment(NAME).live_version == 2)
    assert live_versions == [2]


def test_a_sleeping_agent_has_the_state_of_its_switch(rig):
    """Its neighbours are then patient with a switch that waits for a core, and not with a stopped one."""
    name, directory = next(iter(rig.fabric.switches)), rig.cluster.directory()
    with closing(ProcessStates(directory)) as states:
        pause_the_switch(rig, name, lambda: eventually(lambda: states.of(name) is ProcessState.STOPPED))


@known_issue("A register on a stock switch has no log and no standby.")
@pytest.mark.parametrize("new_lab", LABS[:1], indirect=True)
def test_a_register_outlasts_a_crash_of_its_owners_agent(rig):
    _, losses = outlast(rig, kill_the_agent, "owner")
    expect_once_mended(not losses)
