"""Bounds a search by counting its work, so that the same question always gets the same answer."""

from dataclasses import dataclass


@dataclass(slots=True)
class PlacingEffort:
    """An allowance of work. Each step is charged about the milliseconds that it takes on one core.

    What is spent of a `part` is spent of the whole too.
    """

    left_ms: float
    whole: "PlacingEffort | None" = None

    def part(self, most_ms: float) -> "PlacingEffort":
        return PlacingEffort(min(most_ms, self.left_ms), self)

    def spend(self, ms: float) -> None:
        self.left_ms -= ms
        if self.whole:
            self.whole.spend(ms)

    @property
    def is_spent(self) -> bool:
        return self.left_ms <= 0
