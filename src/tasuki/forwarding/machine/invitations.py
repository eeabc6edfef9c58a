"""Which generations an endpoint takes from its switches, having been silent while they were laid.

The leader keeps a silent endpoint in the routes, and gives its share to its switches. They offer it with an
`Invite` until the endpoint answers, and then bind it as they would a neighbour that was lost. So an endpoint
that comes back needs neither a leader nor a controller.

**Versions cannot mix.** The share is the leader's own, it wakes only on a commit, and packets flow only
behind the promises of `rebinding.py`.

**No generation comes back to life.** The leader's configs list the invitations that still stand. An
invitation that is older than the endpoint's last config, and not listed there, has been withdrawn. An
endpoint that has restarted has had no config, or a config that lists no earlier invitation, so it accepts
none of the earlier ones.

**Tags stay unique.** The leader gives a generation no tag of another that it still knows. So where two need
the same tag the older has been dropped, though an endpoint that was silent may not have heard.
"""

from collections.abc import Iterable

from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.node import NodeRoutes


class Invitations:
    """`accepted` are the generations that the node holds by invitation."""

    def __init__(self) -> None:
        self.accepted: set[int] = set()
        self._revision = 0
        self._standing: frozenset[int] = frozenset()

    def confirm(self, revision: int, standing: frozenset[int]) -> list[int]:
        """Takes in a config's list, and returns the accepted generations that have been withdrawn."""
        self._revision, self._standing = revision, standing
        return sorted(number for number in self.accepted if not self.stands(number))

    def stands(self, number: int) -> bool:
        return number in self._standing or (self._revision > 0 and self.is_ahead_of_config(number))

    def is_ahead_of_config(self, number: int) -> bool:
        return number > self._revision


def sharing_tags(node: str, routes: NodeRoutes, held: Iterable[NodeGeneration]) -> list[int]:
    """Lists the generations that have any of the tags which these routes need on a node."""
    first_tag = routes.first_tags.get(node, 0)
    tags = range(first_tag, first_tag + len(routes.entries))
    return [each.number for each in held if any(vertex.tag in tags for vertex in each.vertices)]
