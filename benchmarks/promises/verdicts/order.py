"""The promise that a flip does not reorder a flow, held against the order of arrival in every flow."""

import numpy as np

from . import excuses
from .arrays import REBUILT_S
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


def flows_keep_order(seen: Evidence) -> Finding:
    """Only a failure may reorder, and only packets that were under way during its repair or its return.

    No edit, drain, upgrade, stop or fault of the control plane does.
    """
    serials = np.concatenate([_overtaken(seen, index) for index in range(len(seen.streams))])
    sent, arrived = seen.record.sent["at"][serials], seen.fates.arrived[serials]
    is_excused = np.zeros(len(serials), bool)
    for failure in seen.excuses.failures:
        repair = (failure["at"], min(failure["until"], failure["at"] + REBUILT_S))
        for start, end in (
            repair,
            (failure["until"], max(failure["out_until"], failure["until"] + excuses.CRASH_S)),
        ):
            is_excused |= (start < arrived) & (sent < end)
    breaches = seen.bunches(serials[~is_excused], "were overtaken with no node failed")
    return Finding(int(seen.fates.copies.sum()), breaches, f"{is_excused.sum()} were overtaken in failures")
