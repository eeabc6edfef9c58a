"""Named tokens."""

from typing import Literal

from pydantic import Field

from tasuki.api.base import Document, Input

TokenRole = Literal["write", "read", "metrics"]
"""All that the owner may do; only what changes nothing, dry runs included; only the metrics."""


class TokenRequest(Input):
    role: TokenRole = "write"
    lifetime_s: float | None = Field(default=None, gt=0, le=1e10)
    """It expires this long after it is made. Null is never."""


class Token(Document):
    name: str
    """`OWNER/NAME`, which is also its `author` in events and versions."""
    role: TokenRole
    author: str
    created_s: float
    expires_s: float | None


class NewToken(Token):
    token: str
    """Shown only this once. Only its hash is stored."""
