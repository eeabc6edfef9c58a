"""Has the packet loop show what the segments of some deployments take and give, and what they deliver."""

from collections.abc import Mapping

from tasuki.forwarding.entries import Deliver, Run
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.packets import SAMPLE_ARRIVAL, Loop, split_records
from tasuki.forwarding.sampling import Sampler, SegmentRun


class TrafficSamples:
    def __init__(self, loop: Loop, vertices: Mapping[int, Vertex]) -> None:
        self._loop, self._vertices = loop, vertices
        self._samplers: dict[str, Sampler] = {}

    def take(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        """Returns what a deployment's segments have been seen to do, and starts afresh or stops."""
        earlier = self._samplers.pop(deployment, Sampler())
        if goes_on:
            self._samplers[deployment] = Sampler()
        self._set_sampled(deployment, is_sampled=goes_on)
        return earlier.runs

    def put(self, batch: PacketBatch) -> None:
        sampling = {deployment for deployment, sampler in self._samplers.items() if not sampler.is_full}
        open_to_more = set(sampling)
        for tag, (kind, frame) in zip(batch.tags(), split_records(batch.records), strict=True):
            vertex = self._vertices.get(tag)
            if vertex and (routes := vertex.generation.routes).deployment in open_to_more:
                sampler = self._samplers[routes.deployment]
                if kind == SAMPLE_ARRIVAL and sampler.is_full:  # A packet that is begun keeps its outputs.
                    open_to_more.remove(routes.deployment)
                else:
                    lacks_a_path = kind in vertex.groups and vertex.drops(kind)
                    sampler.note(routes.generation, vertex.entry, kind, frame, lacks_a_path=lacks_a_path)
            elif not open_to_more:
                break
        for deployment in sampling:
            if self._samplers[deployment].is_full:
                self._set_sampled(deployment, is_sampled=False)

    def _set_sampled(self, deployment: str, *, is_sampled: bool) -> None:
        for tag, vertex in self._vertices.items():
            is_of_interest = isinstance(vertex.entry.action, Run | Deliver)
            if is_of_interest and vertex.generation.routes.deployment == deployment:
                self._loop.set_sampled(tag, is_sampled)
