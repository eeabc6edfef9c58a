"""A listing waits for its tenant's rate, or is turned down, before the leader copies any row."""

import time
from types import SimpleNamespace

import pytest

from tasuki.control.callers import OpenCalls
from tasuki.control.tenants.listings import Listings
from tasuki.entries import Contents, ContentsView, ItemKind, Space
from tasuki.entries.contents import ListingHeldBackError
from tasuki.errors import TooFastError
from tasuki.rollout import Deployment, State
from tasuki.writes.rates import BURST_S, UPDATES_PER_S

APP = Deployment("acme.app@1", "acme.app", "acme", 1, target=1)
ROWS = Space(ItemKind.ROW, "routes")


def listed(listings: Listings) -> list[bytes]:
    view = ContentsView(SimpleNamespace(tables={}), Contents({ROWS: {b"key": b"value"}}))
    with listings.held_back(APP, view):
        assert view.count(ROWS) == 1
        return view.columns(ROWS).keys


async def test_a_listing_that_is_turned_down_copies_nothing_and_a_readers_debt_is_its_own():
    listings = Listings()
    async with OpenCalls().lasting("reader", lambda _: True, State, may_only_read=True):
        await listings.pay(APP, 3600 * UPDATES_PER_S)
        with pytest.raises(ListingHeldBackError):
            listed(listings)
        with pytest.raises(TooFastError):
            await listings.wait_in_line(APP, since_s=time.monotonic())
    assert listed(listings) == [b"key"]


async def test_a_listing_begins_once_the_earlier_ones_are_paid_for():
    listings = Listings()
    await listings.pay(APP, int((BURST_S + 0.1) * UPDATES_PER_S))
    await listings.wait_in_line(APP, since_s=time.monotonic())
    assert listed(listings) == [b"key"]
