"""Families of tenant programs. Their shapes differ, since a compiler tuned on one shape fails on others.

`modular` tests validity and gives each result a field of its own. `tangled` works in place and tests
nothing. `chains` is real P4, of network functions as people write them. `planted` hides a known split at the
edge of every limit. docs/reference/workloads.md says more.
"""

from collections.abc import Mapping
from functools import partial

from tasuki.workload.families import chains, modular, planted, tangled
from tasuki.workload.families.family import Family, FamilyTenant, FamilyVersion

FAMILIES: Mapping[str, Family] = {
    "modular": Family(modular.versions),
    "tangled": Family(partial(tangled.versions, guarded=False)),
    "tangled-guarded": Family(partial(tangled.versions, guarded=True)),
    "chains": Family(chains.versions, needs_p4c=True),
    "planted": Family(planted.versions, attach=planted.plant_routes),
}
DEFAULT_FAMILY = "modular"

__all__ = ["DEFAULT_FAMILY", "FAMILIES", "Family", "FamilyTenant", "FamilyVersion"]
