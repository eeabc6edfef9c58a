"""A full workload is as full as was asked, and its witness holds, as read from its files alone."""

import json
from collections import Counter
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import load_fabric, needs_of
from tasuki.workload import PRESETS, RMT, clos, write_workload


def test_the_witness_holds_every_version_within_the_switches_and_an_impossible_edit_has_none(tmp_path):
    write_workload(
        replace(PRESETS["full-small"], fabric=lambda _: clos(), tables=(20, 40), edits=25), tmp_path
    )
    all_blocks = len(load_fabric((tmp_path / "fabric.json").read_bytes()).switches) * RMT.totals.sram_blocks
    impossible = json.loads((tmp_path / "expect.json").read_bytes())["refused_edits"]
    taken, fills = {}, []
    for file in [*sorted(tmp_path.glob("deployments/*")), *sorted(tmp_path.glob("edits/*"))]:
        keys = json.loads(file.read_bytes())
        needs = needs_of(p4.load_program((file.parent / keys["program"]).read_bytes()))
        if file.stem in impossible:
            others = sum(blocks.total() for name, blocks in taken.items() if name != keys["name"])
            assert others + 2 * needs.totals().sram_blocks > all_blocks
            continue
        by_stage, by_table = Counter(), Counter()
        for hosts in json.loads((tmp_path / "witness" / file.name).read_bytes())["segments"]:
            for switch, layout in hosts.items():
                for table, parts in layout["tables"].items():
                    for stage, sram_blocks, _ in parts:
                        by_stage[switch, stage] += sram_blocks
                        by_table[table] += sram_blocks
                by_stage.update(
                    {
                        (switch, layout["arrays"][a.name]): a.sram_blocks
                        for a in needs.arrays
                        if a.name in layout["arrays"]
                    }
                )
        assert all(by_table[table.name] == 2 * table.sram_blocks for table in needs.tables)
        taken[keys["name"]] = by_stage
        together = sum(taken.values(), Counter())
        assert max(together.values()) <= RMT.sram_blocks_per_stage
        fills.append(together.total() / all_blocks)
    assert len(impossible) == 1
    assert 0.7 < min(fills[-24:]) < max(fills[-24:]) <= 0.8
