"""Rate limits on each tenant's writes and reads.

A tenant that exceeds its limit waits, and slows no other.
"""

from tasuki.errors import TooFastError

WRITES_PER_S = 2_000
UPDATES_PER_S = 50_000
ROWS_OF_A_RUN_FOR_AN_UPDATE = 8
"""This many rows of a run cost the leader no more than one update that is decided by itself."""
BURST_S = 2.0
LONGEST_WAIT_S = 20.0
MOST_CHARGED_FOR_A_LISTING = int(LONGEST_WAIT_S * UPDATES_PER_S)
"""A listing of the largest table must not by itself get the next read turned down."""
BYTES_PER_S = 16 << 20
BURST_BYTES = 64 << 20


class Rates:
    """Every request takes some of its tenant's time, of which `BURST_S` can be saved up (a leaky bucket)."""

    def __init__(self) -> None:
        self._spent_until_s: dict[str, float] = {}

    def wait_s(self, tenant: str, updates: int, now_s: float) -> float:
        """Charge a request, and say how long it must wait first."""
        self.require_payment_in_time(tenant, now_s)
        start_s = max(self._spent_until_s.get(tenant, -BURST_S), now_s - BURST_S)
        self._spent_until_s[tenant] = start_s + max(1 / WRITES_PER_S, updates / UPDATES_PER_S)
        return max(0.0, start_s - now_s)

    def owed_s(self, tenant: str, now_s: float) -> float:
        return max(0.0, self._spent_until_s.get(tenant, now_s) - now_s)

    def require_payment_in_time(self, tenant: str, asked_s: float) -> None:
        """Raise if a request that was made at `asked_s` would wait too long for the earlier ones."""
        if self.owed_s(tenant, asked_s) > LONGEST_WAIT_S:
            raise TooFastError(
                f"A tenant may make {WRITES_PER_S} requests, for {UPDATES_PER_S} rows, a second."
            )


class ByteRates:
    """Limits written bytes.

    A write's size is known only once it is decided, so the tenant's next write waits.

    The log, the store and the switches keep all that was written in the last minute, and this rate bounds its
    size.
    """

    def __init__(self) -> None:
        self._spent_until_s: dict[str, float] = {}

    def charge(self, tenant: str, size_bytes: int, now_s: float) -> None:
        saved_up_s = now_s - BURST_BYTES / BYTES_PER_S
        start_s = max(self._spent_until_s.get(tenant, saved_up_s), saved_up_s)
        self._spent_until_s[tenant] = start_s + size_bytes / BYTES_PER_S

    def owed_s(self, tenant: str, now_s: float) -> float:
        return max(0.0, self._spent_until_s.get(tenant, now_s) - now_s)
