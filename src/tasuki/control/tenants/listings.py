"""Holds each tenant's reads of entries to its rate.

What a listing costs is known only once it is made, on the leader's event loop. So the invariant is: **no
listing begins until the payer's earlier ones are paid for.** A read that is turned down has cost nothing.
Tokens that may only read pay apart, so that no write waits for what they have listed.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Iterator

from tasuki.control import callers
from tasuki.entries import ContentsView
from tasuki.rollout import Deployment
from tasuki.writes import Rates


class Listings:
    def __init__(self) -> None:
        self._rates, self._glance_rates = Rates(), Rates()
        self._lines: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @contextlib.contextmanager
    def held_back(self, deployment: Deployment, view: ContentsView) -> Iterator[None]:
        """Have the view raise `ListingHeldBackError` at a listing, if earlier ones are not paid for."""
        view.may_list = not self._rates.owed_s(_payer(deployment), time.monotonic())
        try:
            yield
        finally:
            view.may_list = True

    async def wait_in_line(self, deployment: Deployment, *, since_s: float) -> None:
        """Wait until earlier listings are paid for. Raise if that is too long after `since_s`."""
        payer = _payer(deployment)
        async with self._lines[payer]:
            while owed_s := self._rates.owed_s(payer, time.monotonic()):
                self._rates.require_payment_in_time(payer, since_s)
                await asyncio.sleep(owed_s)

    async def pay(self, deployment: Deployment, count: int) -> None:
        """Wait until the rate allows `count` entries to have been read.

        A read of none, as every command that writes makes first, does not wait for earlier listings.
        """
        rates = self._rates if count else self._glance_rates
        await asyncio.sleep(rates.wait_s(_payer(deployment), count, time.monotonic()))


def _payer(deployment: Deployment) -> str:
    owner = deployment.tenant or deployment.id
    return f"readers of {owner}" if callers.may_only_read() else owner
