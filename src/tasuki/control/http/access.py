"""Who is asking, and whether this orchestrator may answer."""

import hmac
from typing import Annotated

from fastapi import Depends, Request

from tasuki.control.admission import Caller
from tasuki.control.office import Office, Seat
from tasuki.errors import TasukiError, UnavailableError
from tasuki.store import current_leader


class UnauthenticatedError(TasukiError):
    """The request has no token that is known."""


class ElsewhereError(TasukiError):
    def __init__(self, address: str) -> None:
        super().__init__(f"The leader is at {address}.")
        self.address = address


async def _office(request: Request) -> Office:
    """A leader that was paused may have been deposed, so it asks the store before every answer."""
    seat: Seat = request.app.state.seat
    if office := seat.office:
        await office.leader.term.confirm()
        return office
    leader = await current_leader(seat.store)
    if leader in (None, str(seat.settings.directory.orchestrators[seat.settings.name])):
        raise UnavailableError("No orchestrator leads at present.")
    raise ElsewhereError(str(leader))


async def _caller(request: Request) -> Caller:
    expected = f"Bearer {request.app.state.seat.settings.operator_token}"
    if not hmac.compare_digest(request.headers.get("Authorization", "").encode(), expected.encode()):
        raise UnauthenticatedError("Send a known token as `Authorization: Bearer TOKEN`.")
    return Caller("operator")


InOffice = Annotated[Office, Depends(_office)]
Asking = Annotated[Caller, Depends(_caller)]
