"""The base classes of the API's documents, and the documents that any request may be answered with."""

from collections.abc import Sequence

from pydantic import BaseModel, ConfigDict

from tasuki.errors import TasukiError

PROBLEM_MEDIA_TYPE = "application/problem+json"
NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"
HEX_PATTERN = r"^([0-9a-fA-F]{2})*$"


class Document(BaseModel):
    """An answer. A reader ignores keys that it does not know, since later servers may add some."""

    model_config = ConfigDict(
        frozen=True,
        from_attributes=True,
        validate_by_name=True,
        serialize_by_alias=True,
        use_attribute_docstrings=True,
        defer_build=True,
    )


class Input(Document):
    """A request. An unknown key or a wrong type is more likely a mistake than a wish."""

    # Deferred, a request's schema would be built when the first one comes, with a false warning in the log.
    model_config = ConfigDict(extra="forbid", strict=True, defer_build=False)


class Reason(Document):
    """One thing that blocks a deployment or a drain."""

    code: str
    message: str
    needed: int | float | None = None
    available: int | float | None = None
    proven: bool = False
    """True only where no placement exists, and false where none was found in time."""
    subjects: tuple[str, ...] = ()
    remedy: str | None = None


class Problem(Document):
    """An error, as in RFC 9457. Only a refusal has `reasons`."""

    type: str = "about:blank"
    title: str
    status: int
    detail: str
    reasons: tuple[Reason, ...] | None = None


class RefusedError(TasukiError):
    """A refusal on its way to a caller who expected an acknowledgement. Nothing has changed."""

    def __init__(self, message: str, reasons: Sequence[Reason]) -> None:
        super().__init__(message)
        self.reasons = tuple(reasons)
