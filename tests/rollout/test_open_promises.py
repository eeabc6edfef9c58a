"""Promises of benchmarks/promises/promise-list.md that the design does not keep.

Each is in docs/reference/known-issues.md.
"""

from itertools import pairwise

from tests.place.chains import chain_of, placed, routed
from tests.place.test_arbiters import COUNTING, THREE_MACHINES
from tests.rollout.test_silent_machines import edited_on_a_silent_machine, say_that_it_is_off, skip
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A machine that is cut off cannot hear that it has been given up.")
def test_no_port_of_a_machine_that_was_wrongly_given_up_serves_a_version_before_the_live_one():
    cluster = edited_on_a_silent_machine()
    say_that_it_is_off(cluster)
    cluster.promises.given_up_racks = {"z-rack"}
    skip(cluster, 55)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    first = len(cluster.promises.packets)
    cluster.wait(2)
    delivered = [packet for packet in cluster.promises.packets[first:] if packet.delivered]
    expect_once_mended(all(segment == "a:y0" for packet in delivered for segment, _ in packet.trail))


@known_issue("Only the route from owner to standby has capacity reserved.")
def test_the_way_to_an_arbiter_has_capacity_reserved_for_writes():
    chain = chain_of(COUNTING, ["pod0-rack0", "pod1-rack0"])
    placement = placed(THREE_MACHINES, chain)
    [witness] = routed(THREE_MACHINES, chain, placement).side_paths.witnesses
    links = pairwise(witness.path[: witness.arbiter_index + 1])
    expect_once_mended(all(link in placement.load or link in placement.spare_load for link in links))
