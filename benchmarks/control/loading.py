"""What the machine's loader spends on a segment, whose two copies are loaded at the same time.

python -m benchmarks.control.loading WORKLOAD [--at-once 1 1000]
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.compiler.edits import compiled
from tasuki.emulator.device import compiling, loading
from tasuki.emulator.loader import Loader, own_loader
from tasuki.emulator.traffic import read_versions
from tasuki.fabric import load_fabric
from tasuki.place import Network, first_limits

COPIES = 2
Segment = tuple[str, bytes, bytes]


def segments_of(workload: Path) -> list[Segment]:
    fabric, found = load_fabric((workload / "fabric.json").read_bytes()), []
    for version in read_versions(workload / "deployments", fabric):
        done, *_ = compiled(version, first_limits(Network(fabric), version.service), None)
        names = zip(done.build.programs, done.build.banks, strict=True)
        found += [(program, done.blobs[program], done.blobs[bank]) for program, bank in names]
    return found


def load(loader: Loader, segment: Segment) -> None:
    name, program, bank = segment
    loader.run(name, loading.segment_needs, program)
    image = loader.run(name, loading.segment_image, program)
    loader.run(name, loading.bank_image, program, image.formats, bank)
    if len(image.compiled.code) >= compiling.LONG_SEGMENT_INSTRUCTIONS:
        loader.run(name, loading.machine_code, image.compiled)


def processor_s(pid: int) -> float:
    """Include all its descendants, living or not."""
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return ticks / os.sysconf("SC_CLK_TCK") + sum(map(processor_s, map(int, children)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--at-once", type=int, nargs="+", default=[1, 1000], help="segments")
    options = parser.parse_args()
    segments = segments_of(options.workload)
    for count in options.at_once:
        with own_loader() as loader, ThreadPoolExecutor(COPIES * count) as pool:
            began_s = time.monotonic()
            list(pool.map(partial(load, loader), (each for each in segments for _ in range(COPIES))))
            took_s, used_s = time.monotonic() - began_s, processor_s(loader.run("", os.getppid))
        each_ms = 1000 * used_s / len(segments)
        print(f"{len(segments)} segments, {count} at once: {each_ms:.0f} ms each, {took_s:.2f} s in all")


if __name__ == "__main__":
    main()
