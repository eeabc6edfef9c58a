"""Documents that describe how each version was rolled out to the switches."""

from typing import Literal

from tasuki.api.base import Document

RolloutState = Literal["rolling_out", "paused", "live", "overtaken"]


class Reprogramming(Document):
    """One switch's time out of service. A step that it has not come to has no time."""

    switch: str
    draining_s: float
    loading_s: float | None
    loaded_s: float | None


class Wave(Document):
    """Switches that began to drain together."""

    switches: tuple[Reprogramming, ...]


class Rollout(Document):
    """One version's way from its acknowledgement. A later repair of the same version adds waves."""

    deployment: str
    version: int
    author: str | None
    state: RolloutState
    """It is `overtaken` if a later version came before it was live. It stays `live` once it is replaced."""
    serves: bool = False
    """Whether packets that enter now may meet this version."""
    arrived_s: float | None = None
    """When its request reached the leader, for as long as the version can be restored."""
    acknowledged_s: float
    flipped_s: float | None
    live_s: float | None
    waves: tuple[Wave, ...]
    waiting: tuple[str, ...]
    """Switches that still need a segment, and have not begun to drain."""
