"""What a tenant sees of its own packets and quotas."""

from pydantic import Field

from tasuki.api.base import Document, Input


class OwnCaptureRequest(Input):
    """It ends at either limit."""

    duration_s: float = Field(default=2.0, gt=0, le=60)
    most_packets: int = Field(default=1000, ge=1, le=10_000)
    port: int | None = Field(default=None, ge=0, le=510)
    """Only the packets that enter or leave by this port."""


class LeavingFrame(Document):
    port: int
    frame: str


class OwnPacket(Document):
    """A packet as it entered, in hex. With no `left` and no `dropped`, it was not sampled to its end."""

    time_s: float
    """To within a tenth of a second."""
    version: int
    port: int
    frame: str
    left: tuple[LeavingFrame, ...]
    """What was seen to reach the endpoints of its ports."""
    dropped: str | None
    """Why it was dropped, or a copy of it: by the program, or as `no_path`."""


class OwnCapture(Document):
    packets: tuple[OwnPacket, ...]


class Quota(Document):
    """One of a tenant's limits. A deployment counts with the largest of its versions that hold room."""

    tenant: str
    name: str
    right: str
    """The tenant's right that sets it."""
    used: int | float
    limit: int | float
