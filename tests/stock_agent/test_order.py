"""Packets keep their order when their way changes between the agent and the switch alone."""

import queue
import threading
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from tasuki.fabric import StockSwitch
from tasuki.forwarding.marks import Ordering
from tasuki.forwarding.packets import MARK_MARKER, MARKER, GroupExit, Rule, record, split_records
from tasuki.stock import HEADER_BYTES, LinkHeader, SwitchOrder
from tasuki.stock.base import CPU_PORT
from tasuki.stock_agent.loop import StockLoop
from tests.stock_agent.test_replicas import runners_on
from tests.support.interpreted_switch import InterpretedSwitch
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.programs import samples
from tests.support.stock import driving, short_folder
from tests.support.waiting import PATIENCE_S

TAG, GENERATION, INWARD, ONWARD, RACK = 1, 7, 0, 1, 2
PORTS, SPARE_PORT = {INWARD: 1, ONWARD: 2}, 3


class Relay:
    """A switch that runs a segment between two cables. `sent` has the numbers on the onward cable."""

    def __init__(self, stack):
        self.sent, self._left = [], queue.SimpleQueue()
        address = f"unix:{stack.enter_context(short_folder())}/switch"
        self._model = InterpretedSwitch(address, self._transmit)
        stack.callback(self._model.stop)
        threading.Thread(target=self._model.forward_for_ever, daemon=True).start()
        self._switch = switch = stack.enter_context(driving(StockSwitch(address, 0, ())))
        runner = next(runners_on(switch))
        self.loop = loop = StockLoop(48, switch, print)
        loop.ports = PORTS
        routes = SimpleNamespace(first_tags={"s": TAG}, entries=[None], deployment="d", generation=GENERATION)
        loop.expect("s", routes)
        for link in PORTS:
            loop.set_usable(link, True)
        exits = dict.fromkeys(range(4), GroupExit(ONWARD, 9))
        loop.set_rule(TAG, Rule(frozenset({INWARD, RACK}), exits, runner, ordering=Ordering(tables=(1,))))

    def _transmit(self, port, frame):
        if port == SPARE_PORT:
            self._left.put(frame)
        else:
            self.sent.append(frame[HEADER_BYTES + 1])

    def arrive(self, number):
        """Return once the switch has dealt with a packet. The agent reads nothing meanwhile."""
        self._model.receive(PORTS[INWARD], LinkHeader(GENERATION, TAG).pack() + samples.frame(a=number))
        self._model.receive(CPU_PORT, LinkHeader(order=SwitchOrder.SEND, port=SPARE_PORT).pack())
        self._left.get(timeout=PATIENCE_S)

    def end_turn(self):
        """Return once the switch has carried out the turn's orders."""
        self.loop.end_turn()
        self._switch.flush(())

    def turn(self):
        """Take all that the switch has given the agent, and send it on."""
        self._switch.flush(())
        self.loop.collect()
        while self.loop.arrivals[INWARD]:
            self.loop.take_arrival(INWARD)
        self.loop.settle()
        for link, records, origins in self.loop.take():
            for _, frame in split_records(self.loop.with_markers(link, records, origins)):
                self._switch.inject(LinkHeader.of(frame), frame[HEADER_BYTES:])
        self.end_turn()


@pytest.fixture
def relay():
    with ExitStack() as stack:
        yield Relay(stack)


def test_a_packet_on_its_way_to_the_agent_is_not_passed_when_a_silent_link_answers_again(relay):
    relay.turn()
    relay.arrive(0)
    relay.loop.set_silent(ONWARD, True)
    relay.turn()
    relay.arrive(1)
    relay.loop.set_silent(ONWARD, False)
    relay.end_turn()
    relay.arrive(2)
    relay.turn()
    relay.arrive(3)
    assert relay.sent == [0, 1, 2, 3]


@known_issue("Packets have no marks on a cable, so the loop checks none.")
def test_a_register_does_not_meet_a_packet_that_a_later_one_has_passed(relay):
    relay.turn()
    for number in (2, 1):
        mark = record(MARKER, MARK_MARKER.pack(TAG, 1, number))
        relay.loop.process(RACK, mark + record(TAG, samples.frame(a=number)))
    relay.turn()
    assert relay.sent in ([2], [2, 1])
    expect_once_mended(relay.sent == [2])
