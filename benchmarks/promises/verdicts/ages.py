"""Promises about what a status admits of its own counts: how old they are, and that some may be missing."""

import numpy as np

from ..record import Note
from .evidence import Evidence, Finding, Life
from .packets import COUNTED_WITHIN_S, COUNTS_LAG_S, count_lags


def ages_are_true(seen: Evidence) -> Finding:
    """Counts lack nothing from before `counts_age_s`, and have `stale_counts_s` when over 5 s behind."""
    breaches, cases = [], 0
    for life in seen.lives:
        cases += sum("counts_age_s" in row for row in life.readings)
        for what, lags_s in count_lags(seen, life).items():
            rows = zip(life.readings, lags_s, strict=True)
            if untrue := [(lag_s, row) for row, lag_s in rows if _understates(row, lag_s)]:
                lag_s, row = max(untrue, key=lambda each: each[0])
                worst = f"by {lag_s:.1f} s at {seen.record.when(row['asked'])}, with an age of"
                breaches.append(
                    f"{life.name}: {len(untrue)} readings of {what} were behind and did not say so, "
                    f"at worst {worst} {row.get('counts_age_s')}"
                )
    return Finding(cases, breaches)


def _understates(row: Note, lag_s: float) -> bool:
    age_s = row.get("counts_age_s")
    return (age_s is not None and lag_s > age_s) or (lag_s > COUNTS_LAG_S and not row.get("stale_counts_s"))


def gaps_are_flagged(seen: Evidence) -> Finding:
    """`count_gaps` rises within a minute of each crash of a rack that was taking a deployment's packets."""
    breaches, cases = [], 0
    for life in seen.lives:
        for crash in seen.excuses.crashes_around(life.live + COUNTS_LAG_S, life.end):
            before = [row for row in life.readings if row["ended"] < crash["at"] and "count_gaps" in row]
            after = [row for row in life.readings if row["asked"] > crash["until"] + COUNTED_WITHIN_S]
            if crash["how"] != "pause" and before and after and _took_its_packets(seen, life, crash):
                cases += 1
                if after[0]["count_gaps"] <= before[-1]["count_gaps"]:
                    breaches.append(f"{life.name}: no gap for the crash at {seen.record.when(crash['at'])}")
    return Finding(cases, breaches)


def _took_its_packets(seen: Evidence, life: Life, crash: Note) -> bool:
    serials = seen.sent_between(life.stream, max(life.live, crash["at"] - 1), crash["at"])
    flows = np.unique(seen.record.sent["flow"][serials])
    return any(seen.excuses.entrance(life.stream, flow) in crash["names"] for flow in flows)
