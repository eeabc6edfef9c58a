"""The stored events are shared by all tenants, and none can push out another's."""

from tasuki.rollout import KEPT_EVENTS, State
from tasuki.rollout.model.state import KEPT_WRITE_EVENTS, WRITE_EVENT, TimelineEvent
from tests.support.known_issues import expect_once_mended, known_issue


def test_a_flood_of_events_pushes_out_only_its_own_oldest():
    state = State()
    others = [
        TimelineEvent(0, "tenant_changed", "", author="operator"),
        TimelineEvent(0, "acknowledged", "", "quiet.app@1", author="quiet"),
        TimelineEvent(0, "live", "", "quiet.app@1"),
    ]
    for event in others:
        state.record(event)
    for at_s in range(1, KEPT_EVENTS):
        state.record(TimelineEvent(at_s, "paused", "", f"busy.app@{at_s}", author="busy"))
        state.record(TimelineEvent(at_s, "live", "", f"busy.app{at_s}@1"))

    kept = list(state.events.values())
    assert kept[:3] == others
    assert len(kept) <= KEPT_EVENTS
    assert kept[3].at_s > 1
    assert kept[-1].at_s == KEPT_EVENTS - 1


def test_events_of_writes_are_bounded_and_displace_no_other_event():
    state = State()
    for _ in range(KEPT_EVENTS):
        state.record(TimelineEvent(0.0, "acknowledged", "", author="acme"))
    others = set(state.events)
    for _ in range(KEPT_WRITE_EVENTS + 100):
        state.record(TimelineEvent(0.0, WRITE_EVENT, "", author="acme"))
    assert others < set(state.events) and len(state.events) <= KEPT_EVENTS + KEPT_WRITE_EVENTS


def test_the_steps_of_a_maintenance_do_not_push_out_the_night_before():
    state = State()
    night = [TimelineEvent(0, kind, "") for kind in ("failed", "machine_silent", "recovered")]
    night += [TimelineEvent(0, kind, "", "app@1") for kind in ("stranded", "packets_lost", "live") * 300]
    for event in night:
        state.record(event)
    for at_s in range(1, KEPT_EVENTS):
        for kind in ("draining", "drained", "restarted", "reprogrammed"):
            state.record(TimelineEvent(at_s, kind, ""))
        state.record(TimelineEvent(at_s, "detoured", "", "app@1"))

    kept = list(state.events.values())
    assert kept[: len(night)] == night
    assert len(kept) <= KEPT_EVENTS


def test_a_long_history_leaves_half_of_the_room_to_the_latest_steps():
    state = State()
    for kind in ("live", "drained", "live"):
        for at_s in range(KEPT_EVENTS):
            state.record(TimelineEvent(at_s, kind, ""))
    for kind in ("live", "drained"):
        kept_s = [event.at_s for event in state.events.values() if event.kind == kind]
        assert len(kept_s) > KEPT_EVENTS * 0.49
        assert kept_s == list(range(KEPT_EVENTS - len(kept_s), KEPT_EVENTS))


def test_routine_events_win_their_tenant_no_larger_share():
    state = State()
    for _ in range(KEPT_EVENTS):
        state.record(TimelineEvent(0, "live", "", "quiet.app@1"))
        state.record(TimelineEvent(0, "live", "", "busy.app@1"))
        state.record(TimelineEvent(0, "detoured", "", "busy.app@1"))
    assert sum(event.deployment == "quiet.app@1" for event in state.events.values()) > KEPT_EVENTS * 0.49


@known_issue("Only routine events give way to their owner's others.")
def test_a_flapping_link_pushes_out_no_other_event_of_its_deployment():
    state, live = State(), TimelineEvent(0, "live", "", "a@1")
    state.record(live)
    for at_s in range(KEPT_EVENTS):
        state.record(TimelineEvent(at_s, "stranded", "", "a@1"))
    expect_once_mended(live in state.events.values())
