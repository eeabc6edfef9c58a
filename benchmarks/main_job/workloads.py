"""Finds or generates the workload that a benchmark's command line names."""

import os
from dataclasses import replace
from pathlib import Path
from random import Random

from tasuki.fabric import Fabric, load_fabric
from tasuki.workload import PRESETS, write_workload


def prepare(
    name: str, scratch: Path, *, seed: int, family: str | None = None, edits: int = 0
) -> tuple[Path, Fabric]:
    """`name` is a folder, or else a preset, which is then written under `scratch`."""
    workload = Path(name)
    if name in PRESETS and not workload.exists():
        workload, cores = scratch / "workload", len(os.sched_getaffinity(0))
        write_workload(replace(PRESETS[name], edits=edits), workload, family=family, seed=seed, cores=cores)
    return workload, load_fabric((workload / "fabric.json").read_bytes())


def with_reprogramming(fabric: Fabric, reprogram_ms: int, *, share: float) -> Fabric:
    """Give a random share of the switches another time to reprogram."""
    switches = dict(fabric.switches)
    for name in Random(0).sample(sorted(switches), round(share * len(switches))):
        model = switches[name].model
        model = replace(model, name=f"{model.name}-{reprogram_ms}ms", reprogram_ms=reprogram_ms)
        switches[name] = replace(switches[name], model=model)
    return replace(fabric, switches=switches)
