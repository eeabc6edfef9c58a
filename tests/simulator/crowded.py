"""The usual storm on a fabric with few idle switches, where edits and moves have their segments carved."""

import string
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace

from tasuki.fabric import Needs, Refusal
from tasuki.place import ChainSegment
from tasuki.place.hosts.room import MANY_SWITCHES
from tasuki.rollout import Build, Compiled, CompileJob, State
from tasuki.split import Carving
from tests.simulator import tenants
from tests.simulator.promises import WITHIN_LIMITS, Promises, expect
from tests.simulator.world import Weather, World

_BLOCKS_OF_A_TENANT = 40


class PromisesOfPieces(Promises):
    """A version may run as any one of its splits."""

    def __init__(self) -> None:
        super().__init__()
        self.carved: dict[tuple[str, ...], list[Build]] = defaultdict(list)
        """By the banks of the build that was submitted."""

    def splits_of(self, build: Build) -> list[Build]:
        return [
            build,
            *(each for each in self.carved[build.banks] if each.chain.service == build.chain.service),
        ]


class CrowdedWorld(World):
    promises_type = PromisesOfPieces
    sizes = (MANY_SWITCHES, MANY_SWITCHES + 4)

    def __init__(
        self, seed: int, weather: Weather, log: Callable[[str], None] | None, is_tight: bool
    ) -> None:
        setting = tenants.Setting(
            link_mbps=(25, 1000) if is_tight else (1000,),
            is_wan=is_tight and seed % 3 == 0,
            blocks=(2, 8),
            lasting_drains=0.5,
        )
        super().__init__(seed, weather, log, setting=setting)
        blocks = self.rng.uniform(0.6, 0.85) * tenants.MODEL.totals.sram_blocks * len(self.fabric.switches)
        self.setting = replace(setting, names=string.ascii_lowercase[: round(blocks / _BLOCKS_OF_A_TENANT)])
        self._carved: dict[bytes, Build] = {}
        self._added_bytes: dict[tuple[str, int], int] = {}
        self.carved_releases: set[int] = set()

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        kind = kind or ("roomy", "tight", "paused")[seed // 4 % 3]
        return cls(
            seed, Weather.with_pauses(seed) if "paused" in kind else Weather.of(seed), log, "tight" in kind
        )

    def run(self) -> None:
        self.settle()
        for name in self.setting.names:
            self.send_version(name, tenants.first_build(self.rng, self.fabric, name, name, self.setting))
        self.settle()
        super().run()

    def compile(self, job: CompileJob) -> Compiled | Refusal:
        """To carve a segment gives each of its tables a piece. Now and then that adds a byte."""
        compiled = super().compile(replace(job, may_keep_split=True) if job.limits.carving else job)
        if isinstance(compiled, Refusal):
            return compiled
        whole = self._carved.get(job.split_to_carve) or job.own_build or compiled.build
        if job.limits.carving is None:
            return Compiled(whole, {})
        segments, banks = zip(*_pieces(whole, job.limits.carving), strict=True)
        added_bytes = whole.chain.metadata_bytes + (
            len(banks) > len(whole.banks) and self.rng.random() < 0.25
        )
        chain = replace(whole.chain, segments=segments, metadata_bytes=added_bytes)
        name = f"split {len(self._carved)}"
        carved = self._carved[name.encode()] = replace(tenants.build_of(self.rng, chain, banks), split=name)
        self.promises.propose(carved)
        self.promises.carved[compiled.build.banks].append(carved)
        return Compiled(carved, {name: name.encode()})

    def check_stored(self, state: State) -> None:
        super().check_stored(state)
        for deployment in state.deployments.values():
            for release in state.releases_of(deployment):
                added_bytes = release.chain.metadata_bytes
                acknowledged = self._added_bytes.setdefault((deployment.id, release.version), added_bytes)
                expect(added_bytes <= acknowledged, WITHIN_LIMITS, f"a move of {deployment.id} adds bytes")
                if release.build.split:
                    self.carved_releases.add(release.serial)


def _pieces(whole: Build, carving: Carving) -> Iterator[tuple[ChainSegment, str]]:
    """Yields each segment of the carved chain with its bank. The first piece keeps the registers."""
    for index, (segment, bank) in enumerate(zip(whole.chain.segments, whole.banks, strict=True)):
        if index not in carving.segments or len(segment.needs.tables) == 1:
            yield segment, bank
            continue
        first, second = segment.needs.tables
        yield (
            ChainSegment(f"{segment.id}a", Needs((first,), segment.needs.arrays), segment.registers),
            f"{bank}a",
        )
        yield ChainSegment(f"{segment.id}b", Needs((replace(second, after=()),))), f"{bank}b"
