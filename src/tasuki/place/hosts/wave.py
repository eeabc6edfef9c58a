"""Which switches could not be reprogrammed in the same outage as those that a placement has chosen so far."""

from tasuki.place.hosts.room import Site
from tasuki.place.redundancy import awaits_a_return


class PlannedWave:
    """The switches that are out together: those that are `away` already, and those that are added.

    `waiting` marks each other switch that the planner would hold back until one of them has returned.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        self._out: set[str] = set()
        self.waiting = site.network.mask(())
        for switch in site.occupancy.away:
            self.add(switch)

    def add(self, switch: str) -> None:
        self._out.add(switch)
        for group in self._site.occupancy.alternatives.get(switch, ()):
            if awaits_a_return(group, self._out, self._out):
                self.waiting |= self._site.network.mask(group - self._out)
