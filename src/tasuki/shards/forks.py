"""Where a chain of segments forks, so that a packet visits only one of a table's shards."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Forks:
    """The forks of a chain. Each of the `spans` is a run of segments, given by its first and its length.

    The segment before a span sends a packet to port n, which leads to the span's nth segment. All segments of
    a span lead to the segment after the span. A *way* takes one segment of each span, and each segment is on
    some way.
    """

    spans: tuple[tuple[int, int], ...] = ()

    def __bool__(self) -> bool:
        return bool(self.spans)

    @property
    def ways(self) -> range:
        return range(max((count for _, count in self.spans), default=1))

    @property
    def further_shards(self) -> tuple[int, ...]:
        """The segments of each span but its first."""
        return tuple(segment for first, count in self.spans for segment in range(first + 1, first + count))

    def beside(self, segment: int) -> range:
        """Return the segments of which a packet runs one if it runs this."""
        for first, count in self.spans:
            if first <= segment < first + count:
                return range(first, first + count)
        return range(segment, segment + 1)

    def following(self, segment: int) -> range:
        """Return the segments that one but the last leads to, by its output port."""
        return self.beside(self.beside(segment).stop)

    def on_way(self, way: int, segment_count: int) -> list[int]:
        """List the segments that a packet runs on one of the `ways`."""
        return [segment for segment in range(segment_count) if self.is_on(way, segment)]

    def is_on(self, way: int, segment: int) -> bool:
        span = self.beside(segment)
        return segment == span[way % len(span)]
