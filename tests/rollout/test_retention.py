"""The stored events are shared by all tenants, and none can push out another's."""

from tasuki.rollout import KEPT_EVENTS, State
from tasuki.rollout.model.state import KEPT_WRITE_EVENTS, WRITE_EVENT, Event


def test_a_flood_of_events_pushes_out_only_its_own_oldest():
    state = State()
    others = [
        Event(0, "tenant_changed", "", author="operator"),
        Event(0, "acknowledged", "", "quiet.app@1", author="quiet"),
        Event(0, "live", "", "quiet.app@1"),
    ]
    for event in others:
        state.record(event)
    for at_s in range(1, KEPT_EVENTS):
        state.record(Event(at_s, "paused", "", f"busy.app@{at_s}", author="busy"))
        state.record(Event(at_s, "live", "", f"busy.app{at_s}@1"))

    kept = list(state.events.values())
    assert kept[:3] == others
    assert len(kept) <= KEPT_EVENTS
    assert kept[3].at_s > 1
    assert kept[-1].at_s == KEPT_EVENTS - 1


def test_events_of_writes_are_bounded_and_displace_no_other_event():
    state = State()
    for _ in range(KEPT_EVENTS):
        state.record(Event(0.0, "acknowledged", "", author="acme"))
    others = set(state.events)
    for _ in range(KEPT_WRITE_EVENTS + 100):
        state.record(Event(0.0, WRITE_EVENT, "", author="acme"))
    assert others < set(state.events) and len(state.events) <= KEPT_EVENTS + KEPT_WRITE_EVENTS
