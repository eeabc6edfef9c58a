"""A world with enough switches for a backbone and a pool, in which copies also move in the background."""

from collections.abc import Callable

from tasuki.rollout import Policy
from tasuki.workload import clos
from tests.simulator.drafts import DraftingWorld
from tests.simulator.tenants import MODEL

FABRIC = clos(pods=5, racks=8, planes=4, spines=2, mbps=1000, model=MODEL)


class BackboneWorld(DraftingWorld):
    policy = Policy(pool_share=2, shorten_after_s=0.5, shorten_every_s=0.5)

    @classmethod
    def of(
        cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None
    ) -> "BackboneWorld":
        return cls(seed, log=log, fabric=FABRIC)
