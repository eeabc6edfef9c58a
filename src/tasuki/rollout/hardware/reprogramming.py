"""Orders an empty switch to load its next pipeline."""

from collections.abc import Mapping

from tasuki.forwarding import LoadedSegment, Pipeline
from tasuki.rollout.model.lifecycle import Cause
from tasuki.rollout.routing import riding_out
from tasuki.rollout.view.situation import Situation


def order_pipeline(
    situation: Situation, switch: str, segments: Mapping[str, LoadedSegment], cause: Cause
) -> None:
    loaded = tuple(segments[name] for name in sorted(segments))
    pipeline = Pipeline(situation.state.next_serial(), loaded, situation.state.clock_origin_us)
    riding_out.note_grant(situation, switch)
    situation.transition(switch, cause)
    situation.update_node(switch, pipeline=pipeline, ordered_s=situation.now_s)
