"""With `min_copies` above 1, an operator's drain takes no last arbiter, for flows would need both holders.

No rehearsal foresees this. So edits and changes of the fabric, which must end once accepted, are not held up.
"""

from tasuki.fabric import Reason
from tasuki.place import Routing
from tasuki.place.redundancy import is_guarded
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.records import RETIREMENT
from tasuki.rollout.model.state import State
from tasuki.rollout.registers.quorums import is_the_tenants


def lost_by_a_detour(
    state: State, release: Release, before: Routing, after: Routing, switches: frozenset[str]
) -> tuple[Reason, ...]:
    """Object if the routes round some switches that are to be drained have lost an arbiter."""
    drains = (request for name, request in state.maintenance.items() if name != RETIREMENT)
    if not is_guarded(release.chain) or all(switches.isdisjoint(each.switches) for each in drains):
        return ()
    lost = (before.arbiters.keys() - after.arbiters.keys()) & after.holders.keys()
    if not any(map(is_the_tenants, lost)):
        return ()
    name = release.chain.name
    message = f"A register of {name}, whose min_copies is above 1, would have no arbiter."
    remedy = "Make room for its cells on a third switch, or set min_copies to 1."
    return (Reason("copies", message, subjects=(name,), remedy=remedy),)
