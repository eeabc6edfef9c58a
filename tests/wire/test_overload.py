"""Notices for the switch whose port number is its supervisor's."""

from contextlib import closing
from dataclasses import replace

from tasuki.wire.overload import GrownPacket, notice_socket, send_grown, take_notices
from tests.emulator.node.rig import directory_of
from tests.support.graphs import square
from tests.support.process_probes import process_probe_of
from tests.support.waiting import until


def directory_with_first_switch(first):
    directory = directory_of(square(), one_machine=True)
    probe = directory.nodes[first].link
    nodes = {name: replace(addresses, process_probe=probe) for name, addresses in directory.nodes.items()}
    return replace(directory, nodes=nodes)


async def test_a_first_switch_leaves_the_port_to_a_supervisor_that_comes_later_and_gets_a_burst_through_it():
    directory = directory_with_first_switch("a")
    sent, taken = [GrownPacket("tunnel", 1, fingerprint, 0, 8) for fingerprint in range(40)], []

    def has_all():
        taken.extend(take_notices(directory, sock).grown)
        return len(taken) == len(sent)

    with closing(notice_socket(directory, "a")) as sock, process_probe_of(directory):
        for packet in sent:
            send_grown(directory, ["a"], packet)
        await until(has_all)
    assert taken == sent
