"""Promises of benchmarks/promises/promise-list.md that the design does not keep.

Each is in docs/reference/known-issues.md.
"""

from itertools import pairwise

from tests.place.chains import chain_of, placed, routed
from tests.place.test_arbiters import COUNTING, THREE_MACHINES
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("Only the route from owner to standby has capacity reserved.")
def test_the_way_to_an_arbiter_has_capacity_reserved_for_writes():
    chain = chain_of(COUNTING, ["pod0-rack0", "pod1-rack0"])
    placement = placed(THREE_MACHINES, chain)
    [witness] = routed(THREE_MACHINES, chain, placement).side_paths.witnesses
    links = pairwise(witness.path[: witness.arbiter_index + 1])
    expect_once_mended(all(link in placement.load or link in placement.spare_load for link in links))
