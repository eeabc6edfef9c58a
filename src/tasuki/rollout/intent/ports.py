"""Checks that a deployment's ports can be opened."""

from collections.abc import Mapping

from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Service
from tasuki.rollout.model.deployment_records import (
    Release,
)
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.plans import plans_of, users_of_releases
from tasuki.rollout.model.state import State
from tasuki.rollout.routing.vnis import require_released_vnis
from tasuki.rollout.view.misfits import require_settled_racks
from tasuki.rollout.view.situation import Situation


@inverted
def _releases_by_vni(release: Release) -> Mapping[int, bool]:
    return dict.fromkeys(release.vnis, True)


def check_ports(situation: Situation, deployment: str, service: Service) -> None:
    """Raise unless a service's ports can be opened. An UnavailableError passes by itself."""
    check_vnis(situation.state, deployment, service)
    require_settled_racks(situation.state, service)
    require_released_vnis(situation, deployment, service)


def check_vnis(state: State, deployment: str, service: Service) -> None:
    """Raise unless a service's VNIs are free. A VNI is free once its last user's routes have closed."""
    ports = {port.vni: port.port for port in service.host_ports}

    def shared_with(serial: int | None) -> int | None:
        release = state.release(serial)
        return min(release.vnis.intersection(ports), default=None) if release else None

    by_vni, users = _releases_by_vni(state.releases), users_of_releases(plans_of(state))
    suspects = {name for vni in ports for serial in by_vni.get(vni, ()) for name in users.get(serial, ())}
    others = [state.deployments[name] for name in sorted(suspects - {deployment})]
    for other in others:
        for serial in (other.target, other.serving if other.paused else None):
            if (vni := shared_with(serial)) is not None:
                raise InputError(f"VNI {vni} of port {ports[vni]} is in use by another deployment.")
    running = [each.serving for each in others if each.lacks_routes]
    for generation in (generation for each in others for generation in state.generations_of(each.id)):
        if generation.stage is not Stage.CLOSED:
            running.append(generation.release)
    for serial in running:
        if (vni := shared_with(serial)) is not None:
            raise UnavailableError(f"VNI {vni} is still being released by its last user.")
