"""A world whose compilers send drafts.

Of every four drafts, one is then refused, and one ends with other code.
"""

from dataclasses import replace

from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Build, Compiled, CompileJob, Draft, State
from tests.simulator.promises import ALL_OR_NOTHING, expect
from tests.simulator.world import World

REFUSAL = Refusal((Reason("unsupported", "A switch could not load its entries.", proven=True),))
_NO_BANK = "the bank of a draft"


def draft_of(build: Build, *, has_other_code: bool = False) -> Draft:
    if has_other_code:
        *earlier, last = build.chain.segments
        segments = (*earlier, replace(last, id=f"{last.id} as drafted"))
        build = replace(build, chain=replace(build.chain, segments=segments))
    return Draft(replace(build, banks=(_NO_BANK,) * len(build.banks)), {})


class DraftingWorld(World):
    drafts = 0

    def compile(self, job: CompileJob) -> Compiled | Draft | Refusal:
        compiled, turn = super().compile(job), int(job.document) % 4
        if job.takes_a_draft and isinstance(compiled, Compiled):
            self.drafts += 1
            draft = draft_of(compiled.build, has_other_code=turn == 1)
            self.promises.propose(draft.build)
            return draft
        return REFUSAL if turn == 3 and job.earlier and job.own_build is None else compiled

    def check_stored(self, state: State) -> None:
        for release in state.releases.values():
            expect(_NO_BANK not in release.build.banks, ALL_OR_NOTHING, "a draft is stored")
        super().check_stored(state)
