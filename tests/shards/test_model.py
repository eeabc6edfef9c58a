"""Sharded tables do what a plain model of one switch does, whatever is written, edited and undone."""

from tests.p4runtime.one_switch import SHARDS_FABRIC, comparison
from tests.support.cluster import running_rig


def test_reads_and_packets_agree_with_one_switch_while_edits_cut_and_join_tables(tmp_path):
    with running_rig(tmp_path, fabric=SHARDS_FABRIC) as rig, comparison(rig, 0, draws_shards=True) as both:
        both.run(40, with_faults=False)
