"""A VNI changes hands only at a rack that has confirmed its release.

A rack that is cut off keeps the last user's port open, and cannot know that it should not. The last user's
closed generation stays in the state until each of its racks has reported on it, so it is the record of that.
"""

from collections.abc import Iterator, Set

from tasuki.errors import UnavailableError
from tasuki.fabric import Service
from tasuki.forwarding import Phase
from tasuki.rollout.model.count_records import Tally
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def require_released_vnis(situation: Situation, deployment: str, service: Service) -> None:
    """Raise if an edit would give a deployment a VNI at a rack where another may still have it."""
    state, places = situation.state, _places_of(service)
    if (known := state.deployments.get(deployment)) and (target := state.release(known.target)):
        places -= _places_of(target.chain.service)  # A restore gives VNIs back without asking.
    for rack, vni in unreleased_vnis(situation, deployment, places):
        raise UnavailableError(
            f"{rack} has not confirmed that the last user of VNI {vni} has released it."
            f" Take another VNI, or wait until {rack} answers."
        )


def unreleased_vnis(
    situation: Situation, deployment: str, places: Set[tuple[str, int]]
) -> Iterator[tuple[str, int]]:
    """Yield each rack and VNI of `places` that another deployment's closed routes may still have open.

    Only the rack can confirm a release, or its supervisor by reporting its death. The operator's word that
    its machine is off does not, since one tenant's packets would enter another's routes if that were wrong.
    """
    for other in situation.state.generations.closed:
        if other.deployment != deployment:
            for rack, vni in sorted(places & vnis_of(situation.state, other)):
                if not _has_closed_its_ports(situation, rack, other):
                    yield rack, vni


def _has_closed_its_ports(situation: Situation, rack: str, closed: Generation) -> bool:
    if rack in situation.observed.dead:
        return True
    if closed.stands_for_ended_routes:
        return rack not in closed.unheard
    if situation.up(rack):
        return situation.reached(rack, closed, Phase.SUPERSEDED)
    return closed.number in situation.state.tallies.get(rack, Tally()).closed


def vnis_of(state: State, generation: Generation) -> frozenset[tuple[str, int]]:
    """Return each rack and VNI at which hosts' packets enter a generation, or the routes it stands for."""
    release = state.release(generation.release)
    places = places_of_release(release) if release else frozenset()
    return places | generation.ended_vnis if generation.ended_vnis else places


@cached_while_alive
def places_of_release(release: Release) -> frozenset[tuple[str, int]]:
    return frozenset(_places_of(release.chain.service))


def _places_of(service: Service) -> set[tuple[str, int]]:
    return {(port.endpoint, port.vni) for port in service.host_ports}
