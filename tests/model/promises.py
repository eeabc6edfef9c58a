"""What must hold in every state of a model of terms."""

import itertools

from tests.model.state import Copy, Holder, State
from tests.model.terms import Terms

FORK = "a packet has left without the write of one that left before it"
LOSS = "one crash, beside any pauses and cuts, has cost a write that was shown"
UNREPORTED = "a shown write is lost, and no living node will report that"
UNFENCED = "a holder that knows that it was given up has let a packet out"
STUCK = "with no leader, nobody can serve and nothing is left to do"


class SafeTerms(Terms):
    def violation(self, state: State) -> str | None:
        if state.is_unfenced:
            return UNFENCED
        for (register, earlier), (other, later) in itertools.permutations(state.shown, 2):
            if register != other or earlier.stamp > later.stamp:
                continue
            missing = set(earlier.writes).difference(later.writes)
            if any(generation > later.recovered for generation, _ in missing):
                return FORK
            if missing and self._must_lose_nothing(state):
                return LOSS
            if missing and self._is_unreported(state, register, later):
                return UNREPORTED
        return None

    def _must_lose_nothing(self, state: State) -> bool:
        """Each shown write is on two members, so it outlasts the loss of any one node."""
        losses = self.start.restarts - state.restarts + self.start.give_ups - state.give_ups
        losses += self.start.power_losses - state.power_losses
        is_one_node = self.failing is not None and len(self.failing) < 2 and not self.start.give_ups
        return is_one_node or (losses < 2 and all(each.standby for each in self.segments))

    @staticmethod
    def _is_unreported(state: State, register: str, shown: Copy) -> bool:
        """Once no node has the history that lacks a write, the next recovery reports both losses."""
        copies = [copy for (_, name), copy in state.copies.items() if name == register]
        goes_on = any(copy.recovered >= shown.recovered for copy in copies)
        found = (recovery.is_known for holder in state.holders.values() for recovery in holder.base)
        return goes_on and not any(found) and not any(copy.knows_of_a_loss for copy in copies)


class LiveTerms(SafeTerms):
    """From any state, all nodes except the `failing` ones must serve again by themselves."""

    def __init__(self, generations: str, **options) -> None:
        super().__init__(generations, has_leader=False, **options)

    def violation(self, state: State) -> str | None:
        return super().violation(state) or (None if self._can_serve(self._at_rest(state)) else STUCK)

    def _at_rest(self, state: State) -> State:
        """Every message on its way is lost, the failing nodes die, and the others' links work from now on."""
        state, dead = state.draft(), self.failing or ""
        state.holders.update({place: Holder(is_gone=True) for place in state.holders if place[1] in dead})
        state.copies.update({place: Copy() for place in state.copies if place[0] in dead})
        for segment, arbiter in state.arbiters.items():
            state.arbiters[segment] = arbiter._replace(is_gone=arbiter.is_gone or segment.arbiter in dead)
        state.said = frozenset()
        state.said = frozenset(self.messages(state))
        while True:
            steps = self.steps_of_nodes(state, lambda one, other: one in dead or other in dead)
            step = next((s for s in steps if s.action != self.take_cells or s.arguments[0] not in dead), None)
            if step is None:
                return state
            state = self.after(state, step)

    def _can_serve(self, state: State) -> bool:
        segments = (each for each in self.segments if each.generation == state.committed)
        return all(any(self._serves(state, each, node) for node in each.holders) for each in segments)

    def _serves(self, state: State, segment, node: str) -> bool:
        if not self.may_run(state, segment, node):
            return False
        if not segment.standby:
            return True
        stamps = list(zip(segment.registers, state.stamps(segment, node), strict=True))
        others = segment.members.replace(node, "")
        return any(all(each in state.heard("receipt", segment, other) for each in stamps) for other in others)
