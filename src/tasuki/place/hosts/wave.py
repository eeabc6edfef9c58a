"""Which switches could not be reprogrammed in the same outage as those that a placement has chosen so far."""

from tasuki.place.hosts.room import Site
from tasuki.place.redundancy import awaits_a_return


class PlannedWave:
    """The switches that are out together: those that are `away` already, and those that are added.

    `waiting` marks each other switch that the planner would hold back until one of them has returned.
    If one such is added all the same, the switches that it would wait for are `in_the_way`.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        self._out: set[str] = set()
        self.waiting = site.network.mask(())
        self.in_the_way: set[str] = set()
        for switch in site.occupancy.away:
            self.add(switch)
        self.in_the_way.clear()

    def add(self, switch: str) -> None:
        if switch in self._out:
            return
        groups = self._site.occupancy.alternatives.get(switch, ())
        for group in groups:
            if awaits_a_return(group, self._out, self._out):
                self.in_the_way |= group & self._out
        self._out.add(switch)
        for group in groups:
            if awaits_a_return(group, self._out, self._out):
                self.waiting |= self._site.network.mask(group - self._out)
