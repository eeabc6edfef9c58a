"""Leaves steady holders and relays to the datapath, and takes them back before anything is decided.

A holder spends nearly all its life repeating one step. The running holder exports its writes under the next
serial, and lets a lot out once it has its receipt and is synced. The follower, which is the other holder or
the arbiter, applies the next writes, and sends the receipt. Neither step changes a role, a term or a route,
so neither needs a review. A lone holder takes the logging of its export for the receipt.

    **The machine reclaims a deployment's holders before it reads their stamps or changes any of them.**

A reclaimed holder is just as it would be had the machine taken those steps itself. So every history with a
`FastPath` is also a history without one, which is what the simulator and the model check.

A holder or a relay is offloaded after the machine has seen it take a steady step, as a flow is cached after
its first packet.
"""

from collections import defaultdict

from tasuki.forwarding.fast_path import FastPath
from tasuki.forwarding.machine.registers.holder import Holder
from tasuki.forwarding.machine.registers.relays import StreamRelay
from tasuki.forwarding.machine.registers.voter import Voter
from tasuki.forwarding.machine.traffic import NodeTraffic


class Offload:
    """With no `fast_path`, nothing is offloaded."""

    def __init__(self, traffic: NodeTraffic, fast_path: FastPath | None) -> None:
        self._holders: dict[Holder | Voter, None] = {}
        self._traffic, self._fast_path = traffic, fast_path
        self._candidates: dict[Holder | Voter, None] = {}
        self._unpublished: dict[Holder, None] = {}
        self._relays: defaultdict[int, set[tuple[StreamRelay, bool]]] = defaultdict(set)  # By generation.

    def note_steady_step(self, holder: Holder | Voter) -> None:
        if self._fast_path:
            self._candidates[holder] = None

    def offload_holders(self) -> None:
        """The packet loop's outlets must be empty, and no review may be due."""
        if not (self._fast_path and self._candidates):
            return
        candidates, self._candidates = self._candidates, {}
        for holder in reversed(candidates):
            if steady := holder.hand_to_fast_path():
                self._fast_path.offload(steady)
                self._holders[holder] = None
                if isinstance(holder, Holder):
                    self._unpublished.pop(holder, None)
            elif isinstance(holder, Holder) and holder.gate and holder.gate.syncing:
                self._candidates[holder] = None  # Its step ends with the sync.

    def reclaim(self, deployment: str) -> None:
        holders = [each for each in self._holders if each.generation.routes.deployment == deployment]
        if not (self._fast_path and holders):
            return
        for holder in holders:
            del self._holders[holder]
            holder.take_from_fast_path(reclaimed := self._fast_path.reclaim(holder.number))
            if reclaimed.has_run and isinstance(holder, Holder):
                self._unpublished[holder], self._traffic.books.unstamped = None, True
        # Otherwise packets that the gate releases next could overtake the packets in outlets.
        self._traffic.sort_output()
        for holder in holders:
            if isinstance(holder, Holder):
                holder.let_out_if_lone()

    def reclaim_register(self, register_id: str) -> None:
        for holder in list(self._holders):
            if any(copy.id == register_id for copy in holder.copies):
                self.reclaim(holder.generation.routes.deployment)

    def reclaim_all(self) -> None:
        for deployment in dict.fromkeys(each.generation.routes.deployment for each in self._holders):
            self.reclaim(deployment)

    def take_unpublished(self) -> dict[Holder, None]:
        """Return the reclaimed holders that had run packets since their last export."""
        unpublished, self._unpublished = self._unpublished, {}
        return unpublished

    def offload_relay(self, relay: StreamRelay, *, goes_back: bool) -> None:
        generation = relay.generation
        if not self._fast_path or relay.is_loading:
            return
        if (relay, goes_back) not in (offloaded := self._relays[generation.number]):
            offloaded.add((relay, goes_back))
            source, onward = relay.way(goes_back=not goes_back), relay.way(goes_back=goes_back)
            self._fast_path.add_relay(generation.number, goes_back, source, onward)

    def reclaim_relays(self, generation: int) -> None:
        if self._fast_path and self._relays.pop(generation, None):
            self._fast_path.remove_relays(generation)
