"""The promise that edits and drains reorder nothing, held against the order of arrival in every flow."""

from collections import defaultdict

import numpy as np

from .evidence import Evidence, Finding


def _overtaken(seen: Evidence, index: int) -> np.ndarray:
    """The serials of packets that arrived after a later one of their flow, at the same rack."""
    serials = seen.sent_between(index, -np.inf, np.inf)
    serials = serials[(seen.fates.copies[serials] > 0) & seen.served[serials]]
    flows, overtaken = seen.record.sent["flow"][serials], [serials[:0]]
    for flow in np.unique(flows):
        ends = {tuple(each[flow]["ends"]) for each in seen.streams[index]["versions"].values()}
        if len({pair for pair in ends if all(pair)}) == 1:
            own = serials[flows == flow]
            arrived = seen.fates.arrived[own]
            overtaken.append(own[arrived > np.minimum.accumulate(arrived[::-1])[::-1]])
    return np.concatenate(overtaken)


def _cause(seen: Evidence, name: str, serial: int) -> str:
    """Empty if a failure or a return, or the repair that follows each, may have let a later packet pass."""
    sent, arrived = seen.record.sent["at"][serial], seen.fates.arrived[serial]
    failures = [
        failure
        for failure in seen.excuses.failures
        if any(since < arrived and sent < until for since, until in seen.excuses.repair_spans(failure))
    ]
    if not failures:
        return "though no node had lately failed or returned"
    return "" if any(seen.excuses.hits(name, f) for f in failures) else "with none of their nodes failed"


def flows_keep_order(seen: Evidence) -> Finding:
    """A flow reaches its port in order, unless a node on its routes has lately failed or returned.

    Order at a register has no such excuse: see `registers_keep_count`.
    """
    by_cause = defaultdict(list)
    for index, stream in enumerate(seen.streams):
        for serial in _overtaken(seen, index):
            by_cause[_cause(seen, stream["name"], serial)].append(serial)
    remark = f"{len(by_cause.pop('', ()))} were passed after a node had failed or returned"
    breaches = [line for why, some in by_cause.items() for line in seen.bunches(some, f"were passed {why}")]
    return Finding(int(seen.fates.copies.sum()), breaches, remark)
