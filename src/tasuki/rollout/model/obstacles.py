"""A refusal that another placement of the same split might avoid."""

from dataclasses import dataclass

from tasuki.fabric import Refusal


@dataclass(frozen=True, slots=True)
class Obstacle(Refusal):
    """Why a rollout could not finish, and the `switches` that another placement should leave alone."""

    switches: frozenset[str] = frozenset()
    is_at_flip: bool = False
