"""Losing a neighbour and getting it back, with no help from the control plane.

A node that was only paused, or only cut off, still holds its generations. When a session ends, its edges
therefore go *down* and do not close. Either end then sends `Recall` on a new session, and both exchange
`Rebind`. A node uses the edges again once it has sent its own `Rebind` and received the other's.

**Versions cannot mix.** A `Rebind` is a promise: the sender holds the generation, and will keep its tags
until the edges close in order or this session ends. Packets flow only behind a promise made on the same
session, so a tag means what it meant before. Only a node that had bound the generation takes part, which a
restarted one has not, and a superseded generation makes no new promise. A node may have to remove a
generation while its promise is unanswered. The neighbour's packets would come behind its own `Rebind`, so the
session, which other generations need, is ended only if that comes.

**Closing still proves a switch empty.** A down edge keeps its entry open, so nothing closed ever reopens. A
superseded generation gives its down edges up at once, and so closes as fast as if they had been dead.
A `Close` may have been lost with the old session, so the receiver counts its sources afresh and the
sender repeats every one.

**Losses stay counted.** Each `Rebind` says how many packets its sender has put into the link, less those it
took out. Nothing crosses meanwhile, so the sum of the two is what the link has lost.

A switch that has left for a planned outage *suspends* its links, and returns the same way: see `outages.py`.
"""

from collections import defaultdict
from collections.abc import Mapping

from tasuki.forwarding.entries import NextHop
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import NodeGeneration, Recovery
from tasuki.forwarding.machine.next_hops import NextHopGroup, users_of
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.messages import (
    Close,
    Commit,
    Invite,
    Leave,
    Rebind,
    Recall,
    Refuse,
    Suspend,
    Suspended,
    Unbind,
)


class Rebinding:
    def __init__(self, traffic: NodeTraffic, closing: Closing, commits: Mapping[str, Commit]) -> None:
        """`commits` has the newest that the node knows, by deployment."""
        self._traffic = traffic
        self._closing = closing
        self._commits = commits
        self.void_promises: defaultdict[str, set[int]] = defaultdict(set)
        """By neighbour, the removed generations whose promises on this session it has not answered."""
        self._with_news: dict[NextHopGroup, None] = {}
        self._with_refusals: dict[NodeGeneration, None] = {}

    def lose(self, generation: NodeGeneration, neighbour: str) -> None:
        """Takes a neighbour's edges down after its session has ended, or could not be opened."""
        # The neighbour repeats the refusals that stand, ahead of its next `Rebind`.
        generation.forget_refusals(neighbour)
        if generation.recovering.get(neighbour) is Recovery.AWAY:
            return
        if neighbour in generation.recovering:
            self._stop_awaiting(generation, neighbour)
            may_return = True
        elif neighbour in generation.live_neighbours() and neighbour not in generation.loading:
            may_return = neighbour not in generation.unbound and generation.has_open_edge(neighbour)
            self._closing.passing.lose_source(generation, neighbour)
            generation.await_answers_from(neighbour)
        else:
            return
        if generation.superseded or not may_return:
            self.give_up(generation, neighbour)
        elif generation.recovering.get(neighbour) in (Recovery.DOWN, Recovery.RECALLED):
            generation.recovering[neighbour] = Recovery.DOWN  # Only a dial has failed, which is no news.
        else:
            generation.take_down(neighbour)
            self._refresh(generation, neighbour)

    def give_up(self, generation: NodeGeneration, neighbour: str) -> None:
        """Closes a neighbour's edges for good."""
        self._stop_awaiting(generation, neighbour)
        generation.give_up(neighbour)
        self._refresh(generation, neighbour)

    def supersede(self, generation: NodeGeneration) -> None:
        """Gives up every lost neighbour, except any that owes the answer to a promise or a suspension."""
        generation.superseded = True
        for neighbour, recovery in list(generation.recovering.items()):
            if recovery not in (Recovery.PROMISED, Recovery.SUSPENDING):
                self.give_up(generation, neighbour)

    def recall(self, generation: NodeGeneration) -> None:
        """Asks each lost neighbour whether it still holds the generation, unless that is being asked.

        An invited endpoint waits to be asked, since a switch may not have installed the generation yet.
        """
        for neighbour, recovery in generation.recovering.items():
            if recovery is not Recovery.DOWN or generation.is_sealed:
                continue
            if neighbour not in generation.unjoined:
                self._traffic.send(neighbour, Recall(generation.number))
            elif share := generation.routes.invitations.get(neighbour):
                self._traffic.send(neighbour, Invite(generation.number, share))
            else:
                continue
            generation.recovering[neighbour] = Recovery.RECALLED

    def receive(self, neighbour: str, generation: NodeGeneration, message: Recall | Invite | Rebind) -> None:
        """Takes the next step with a neighbour whose edges are down or closed."""
        if neighbour not in generation.recovering:
            self._traffic.send(neighbour, Unbind(generation.number))
            return
        if generation.recovering[neighbour] is Recovery.SUSPENDING:
            return
        if generation.is_sealed:
            if isinstance(message, Rebind):  # The neighbour could not close while its promise stood.
                self.suspend(generation, neighbour)
            return
        self._closing.account()
        if generation.recovering[neighbour] is not Recovery.PROMISED:
            self._promise(generation, neighbour)
        if isinstance(message, Rebind):
            self._restore(generation, neighbour, message)

    def suspend(self, generation: NodeGeneration, neighbour: str) -> None:
        self._traffic.send(neighbour, Suspend(generation.number))
        generation.suspend(neighbour, Recovery.SUSPENDING)
        self._refresh(generation, neighbour)

    def hear_of_suspension(
        self, neighbour: str, generation: NodeGeneration, word: Suspend | Suspended
    ) -> None:
        """Two switches may suspend each other at once. Each then answers, and awaits the other's answer."""
        recovery = generation.recovering.get(neighbour)
        if (recovery is Recovery.SUSPENDING) != isinstance(word, Suspended):
            return
        if recovery is None and neighbour not in generation.live_neighbours():
            return
        self._closing.account()
        generation.suspend(neighbour, Recovery.AWAY if isinstance(word, Suspend) else Recovery.DOWN)
        if generation.superseded:
            generation.give_up(neighbour)
        self._refresh(generation, neighbour)
        if isinstance(word, Suspended):
            self.recall(generation)

    def hear_leave(self, generation: NodeGeneration, neighbour: str, leave: Leave) -> None:
        generation.note_leave(self._expect_news(generation, NextHop(neighbour, leave.entry)), leave.serial)

    def hear_refusal(self, generation: NodeGeneration, neighbour: str, refusal: Refuse) -> None:
        """Sends no packets to a hop while it refuses them. Its edge stays open, and closes as any other."""
        hop = self._expect_news(generation, NextHop(neighbour, refusal.entry))
        generation.note_refusal(hop, refusal if refusal.stands else None)
        self._with_refusals[generation] = None

    def _expect_news(self, generation: NodeGeneration, hop: NextHop) -> NextHop:
        if not self._with_news:
            self._closing.account()  # Nothing is left in the loop that would be sent on before `act_on_news`.
        self._with_news.update(dict.fromkeys(generation.groups.with_hop(hop)))
        return hop

    def act_on_news(self) -> None:
        """Reroutes, once, the groups whose hops have sent `Leave` or `Refuse`. No packet may move before."""
        if not (self._with_news or self._with_refusals):
            return
        groups, self._with_news = self._with_news, {}
        with_refusals, self._with_refusals = self._with_refusals, {}
        self._closing.barriers.reroute(groups, users_of(groups))
        for generation in with_refusals:
            self._note_change()
            self.lift_refusals(generation)

    def lift_refusals(self, generation: NodeGeneration) -> None:
        """Lets a superseded generation's packets go on to an owner that only awaits a receipt.

        A superseded entry never takes its refusal back. Packets that no later generation resumes yet would
        stay behind it, to be overtaken or to outlive their build.
        """
        awaiting = {hop for hop, refusal in generation.refused.items() if refusal.is_for_a_receipt}
        if generation.superseded and awaiting:
            self._traffic.sort_output()
            for hop in awaiting - self._closing.resumed_hops(generation):
                generation.note_refusal(hop, None)
            self._closing.barriers.reroute(generation.groups.all, generation.vertices)
            self._note_change()

    def _promise(self, generation: NodeGeneration, neighbour: str) -> None:
        """Sends `Rebind`, behind all that the neighbour may have missed and must know first."""
        if commit := self._commits.get(generation.routes.deployment):
            self._traffic.send(neighbour, commit)
        self._closing.review_refusals(generation)  # A node that wakes finds all its links dead in this turn.
        for vertex in generation.vertices:
            if vertex.has_refused and neighbour in vertex.edges_in:
                self._traffic.send(neighbour, vertex.refusal)
        leaves = {vertex.index: vertex.leave_serial for vertex in generation.vertices if vertex.is_leaving}
        self._traffic.send(neighbour, Rebind(generation.number, generation.net_sent[neighbour], leaves))
        generation.recovering[neighbour] = Recovery.PROMISED
        generation.await_answers_from(neighbour)
        self._closing.examine(vertex for vertex in generation.vertices if vertex.is_leaving)

    def _restore(self, generation: NodeGeneration, neighbour: str, rebind: Rebind) -> None:
        self._stop_awaiting(generation, neighbour)
        closed = generation.restore(neighbour, generation.net_sent[neighbour] + rebind.net_sent)
        for hop, edges in closed.items():
            self._traffic.send(neighbour, Close(generation.number, hop.entry), edges)
        self._closing.leaves.repeat_answers(generation, neighbour, rebind.leaves)
        self._closing.repeat_flushes(generation, neighbour)
        self._closing.deliveries.repeat(generation.routes.deployment, neighbour)
        self._refresh(generation, neighbour)

    def _stop_awaiting(self, generation: NodeGeneration, neighbour: str) -> None:
        """A generation need wait only for the outcome of its first invitation, whatever that is."""
        if neighbour in generation.unjoined and neighbour in generation.unbound:
            generation.unbound.remove(neighbour)
            self._closing.changed = True

    def _refresh(self, generation: NodeGeneration, neighbour: str) -> None:
        """Takes in a change of a neighbour's edges, which the leader may need to know of."""
        self._closing.barriers.lose_dead_hops(generation)
        beside = [
            each for each in generation.vertices if neighbour in each.edges_in or neighbour in each.edges_out
        ]
        self._closing.barriers.reroute(generation.groups_to(neighbour), beside)
        self._closing.examine(generation.vertices)
        self._note_change()

    def _note_change(self) -> None:
        self._closing.deliveries.review()
        self._closing.changed = True
