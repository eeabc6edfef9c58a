"""Remembers who last had each VNI at each rack, so that a rack can be told that one has changed hands.

A datagram names only its VNI, and a rack that was silent or has restarted may have missed any number of
owners. So the leader stores each *transfer* under a serial number, and repeats it in the rack's configs and
invitations until the rack reports that number. On hearing of it, the rack gives up all that has come on the
VNI. What comes later, in that boot or the next, came while the VNI was its present owner's.
"""

from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.state import State, VniOwner, VniOwners

MOST_UNUSED_VNIS = 1024
"""Beyond so many, a rack's unused VNIs are forgotten. Each VNI that is new to it is then a transfer."""


def note_owner(state: State, deployment: str, release: Release) -> None:
    """Record that the VNIs of a release's ports are its deployment's."""
    for port in release.chain.service.host_ports:
        known = state.vni_owners.get(port.endpoint, VniOwners({}))
        last = known.by_vni.get(port.vni)
        if last is None or last.deployment != deployment:
            owner = VniOwner(deployment, state.next_serial() if last or known.has_forgotten else 0)
            known = VniOwners({**known.by_vni, port.vni: owner}, known.has_forgotten)
            state.vni_owners[port.endpoint] = _bounded(state, known)


def _bounded(state: State, known: VniOwners) -> VniOwners:
    if len(known.by_vni) <= MOST_UNUSED_VNIS:
        return known
    unused = set(known.by_vni).difference(*(release.vnis for release in state.releases.values()))
    if len(unused) <= MOST_UNUSED_VNIS:
        return known
    return VniOwners({vni: each for vni, each in known.by_vni.items() if vni not in unused}, True)


def unheard_transfers(state: State, rack: str) -> dict[int, int]:
    """Return, by VNI, the number of each transfer that a rack has not confirmed."""
    if (known := state.vni_owners.get(rack)) is None:
        return {}
    heard = state.tallies[rack].last_transfer if rack in state.tallies else 0
    return {vni: owner.transfer for vni, owner in known.by_vni.items() if owner.transfer > heard}
