"""A repeat is never taken for a new request, however many others came in between."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from tasuki.control.leading.refusals import binding
from tasuki.control.persistence import ledger
from tasuki.errors import UnavailableError
from tasuki.rollout import Receipt, State
from tasuki.rollout.intent import receipts, repeats, spent_keys
from tasuki.rollout.model.refusal_records import TurnedDown
from tests.support.known_issues import expect_once_mended, known_issue


def stored_and_read(state: State) -> State:
    return ledger.load_state(ledger.changes(State(), state))


async def serve(state: State, keyed: repeats.Keyed) -> None:
    leader = SimpleNamespace(state=state, turn_of_key=lambda key: nullcontext())
    async with binding(leader, keyed):
        repeats.earlier(state, keyed)


async def test_a_change_whose_record_is_forgotten_is_not_made_again():
    state = State()
    for number in range(repeats.KEPT_KEYS + 600):
        state = repeats.remember(state, repeats.Keyed("acme", str(number), "request"))
    state = stored_and_read(state)
    for number in (0, 599):
        with pytest.raises(UnavailableError, match="not made again"):
            await serve(state, repeats.Keyed("acme", str(number), "request"))
    await serve(state, repeats.Keyed("acme", "new", "request", age_s=1e6))


async def test_a_request_whose_refusal_is_forgotten_is_not_judged_afresh():
    state, refusal = State(), TurnedDown("acme", "request", "not found", "x" * 100_000)
    for number in range(20):
        state = repeats.remember_refusal(str(number), refusal, SimpleNamespace(state=state, now_s=0.0))
    with pytest.raises(UnavailableError, match="not made again"):
        await serve(state, repeats.Keyed("acme", "0", "request"))


def test_an_edit_whose_receipt_is_forgotten_is_not_made_again():
    state = State()
    for number in range(40):
        state.receipts[receipts.receipt_key("acme.lb", str(number))] = Receipt("document", 1, 0, number)
    receipts.forget_receipts(state, 0.0)
    with pytest.raises(UnavailableError, match="not made again"):
        receipts.earlier_answer(state, "acme.lb", "0", document="document", restores=None)


@pytest.fixture(scope="module")
def flooded() -> State:
    """One record of keys is spent each second, from 1,000 s on, until the first few have had to go."""
    state = State()
    for record in range(spent_keys.RECORDS_IN_A_SHARE + 3):
        keys = (("acme", f"{record} {number}") for number in range(spent_keys.KEYS_IN_A_RECORD))
        spent_keys.add(state, "carried_out", keys, 1000.0 + record)
    return state


async def test_traces_take_bounded_room_and_an_older_repeat_is_known_by_its_age(flooded):
    assert sum(len(each.hashes) for each in flooded.spent_keys.values()) <= 1 << 20
    with pytest.raises(UnavailableError, match="first sent so long ago"):
        await serve(flooded, repeats.Keyed("acme", "3 0", "request", arrived_s=2000, age_s=997))
    await serve(flooded, repeats.Keyed("acme", "new", "request", arrived_s=2000, age_s=60))
    await serve(flooded, repeats.Keyed("other", "new", "request", arrived_s=2000, age_s=997))


@known_issue("A repeat that is older than every trace, and tells no age, looks like a new request.")
def test_a_repeat_that_tells_no_age_is_known_for_ever(flooded):
    is_known = False
    try:
        repeats.earlier(flooded, repeats.Keyed("acme", "0 0", "request"))
    except UnavailableError:
        is_known = True
    expect_once_mended(is_known)
