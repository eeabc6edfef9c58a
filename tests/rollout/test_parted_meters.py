"""In a partition, a segment whose only state is a meter stops no packet, and so runs on both sides."""

from collections import Counter
from dataclasses import replace

from tasuki.p4 import BUCKETS_PREFIX
from tasuki.rollout import Build
from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_lone_holders import three_hosts
from tests.rollout.test_partitions import cut_off, idle
from tests.support.known_issues import expect_once_mended, known_issue

BUCKETS = f"{BUCKETS_PREFIX}m"


class Metered(Scenario):
    """Each register is a meter's buckets."""

    def build(self, name: str, segments: str, **options) -> Build:
        build = super().build(name, segments, **options)
        [segment] = build.chain.segments
        buckets = replace(segment.registers[0], id=f"{name}:{BUCKETS}", name=BUCKETS)
        needs = replace(segment.needs, arrays=(replace(segment.needs.arrays[0], name=BUCKETS),))
        segment = replace(segment, registers=(buckets,), needs=needs)
        return replace(build, chain=replace(build.chain, segments=(segment,)))


def parted() -> tuple[Metered, int]:
    """Cut the two holders apart, each with a rack. Also return how many packets had met the meter by then."""
    cluster = Metered(machines("xy"))
    cluster.deploy("a", "X", racks=(0, 1))
    cluster.promises.histories.show = lambda _: None  # Buckets are promised no single history.
    with cluster.stalled():
        cut_off(cluster, nodes_of(cluster, "x"))
        idle(cluster, 2)
        before = len(cluster.promises.met[f"a:{BUCKETS}"])
        cluster.wait(3)
    return cluster, before


def test_both_sides_of_a_partition_pass_packets_through_the_meter():
    cluster, before = parted()
    met = cluster.promises.met[f"a:{BUCKETS}"][before:]
    assert {packet.endpoint for packet in met if packet.delivered} == {"x-rack", "y-rack"}


def test_each_token_of_a_parted_meter_is_spent_at_most_once_on_each_side():
    cluster, before = parted()
    spent = Counter(cluster.promises.seen[f"a:{BUCKETS}"][before:])
    assert max(spent.values()) == 2


@known_issue("Each side of a partition goes on with all the tokens, so that no packet waits.")
def test_no_token_of_a_parted_meter_is_spent_twice():
    cluster, before = parted()
    spent = Counter(cluster.promises.seen[f"a:{BUCKETS}"][before:])
    expect_once_mended(max(spent.values()) == 1)


def spends_a_token_twice(seed: int) -> bool:
    """Kills the owner. The seed changes the order of the nodes' turns, and the moment."""
    cluster = Metered(three_hosts())
    cluster.deploy("a", "X", blocks=1, pps=1)
    cluster.rng.seed(seed)
    cluster.promises.histories.show = lambda _: None
    owner, _ = cluster.leader.state.current("a").routing.holders[f"a:{BUCKETS}"]
    with cluster.stalled():
        cluster.wait(1 + seed / 10)
        cluster.fail_node(owner, "kill", 30)
        cluster.wait(3)
    met, tokens = cluster.promises.met[f"a:{BUCKETS}"], cluster.promises.seen[f"a:{BUCKETS}"]
    assert any(packet.delivered for packet in met[-5:])
    spent = Counter(token for packet, token in zip(met, tokens, strict=True) if packet.delivered)
    return max(spent.values()) > 1


@known_issue("A packet does not wait until the standby knows of its token.")
def test_no_token_is_spent_again_after_a_kill():
    expect_once_mended(not any(map(spends_a_token_twice, range(48))))
