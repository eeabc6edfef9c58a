"""The rules of one node: barriers, rebinding and closing as they are built, and the ride-out on top of them.

Four messages are new. `leave` asks an entry's sources to use other hops, and `vacated` answers it behind the
last packet. `suspend` takes a link's edges down with no failure, and `suspended` answers it.
"""

from tests.model.rideout.state import END, SUSPENDED, Entry, Link, Message, Planted, Routes, Stage, frozen


class Node:
    """Each event is a method, after which the world calls `settle` and takes `sent` and `noted`."""

    def __init__(self, name: str, routes: Routes, planted: Planted | None) -> None:
        self.name, self._routes, self._planted = name, routes, planted
        self.stage, self.is_superseded = Stage.SERVING, False
        self.entries = self._share()
        peers = sorted({far[0] for entry in self.entries.values() for far in (*entry.hops, *entry.sources)})
        self.links = dict.fromkeys(peers, Link.UP)
        self.net_sent = dict.fromkeys(peers, 0)
        self.sent: list[tuple[str, Message]] = []
        self.noted: list[tuple] = []

    def key(self) -> tuple:
        contents = map(frozen, (self.entries, self.links, self.net_sent))
        return self.name, self.stage, self.is_superseded, *contents

    def _share(self) -> dict[str, Entry]:
        entries = {}
        for name, hops in self._routes.items():
            if name[0] == self.name:
                sources = tuple(source for source, onward in self._routes.items() if name in onward)
                entries[name] = Entry(name, hops, sources, set(sources))
        return entries

    # From hosts, timers and the leader

    def enter(self, entry: str, number: int) -> None:
        self.entries[entry].held.append((entry, number))

    def recall(self, peer: str) -> None:
        self.links[peer] = Link.RECALLED
        self.sent.append((peer, Message("recall")))

    def time_out(self, name: str) -> None:
        self._end_barrier(self.entries[name], (name,))

    def hear_commit(self) -> None:
        self.is_superseded = True

    def resume(self, entry: str) -> None:
        """The next generation takes the packets that have no hop."""
        self.entries[entry].held.clear()

    def leave(self) -> None:
        self.stage = Stage.LEAVING

    def stay(self) -> None:
        """Recalls all its lost neighbours afresh, since it may have ignored their recalls."""
        self.stage = Stage.SERVING
        self.links |= {peer: Link.DOWN for peer, at in self.links.items() if at in (Link.RECALLED, Link.AWAY)}

    def lose_routes(self, stage: Stage) -> None:
        if any(entry.held for entry in self.entries.values()):
            self.noted.append(("lost",))
        self.stage, self.entries = stage, {}
        self.is_superseded &= stage is Stage.OUT and self._planted is not Planted.FORGETS_THE_COMMIT
        self.links = dict.fromkeys(self.links, Link.GONE)
        if self._planted is Planted.FORGETS_ITS_COUNTS:
            self.net_sent = dict.fromkeys(self.links, 0)

    def take_tags_back(self) -> None:
        """Installs its old share with all links suspended. It has kept only its counts and any commit."""
        self.stage, self.entries = Stage.SERVING, self._share()
        for peer in self.links:
            self._take_down(peer, Link.DOWN)
        for entry in self.entries.values() if self._planted is Planted.RETURNS_BEFORE_ITS_HOPS else ():
            self._forget_leaves(entry, entry.hops)

    # From neighbours

    def receive(self, peer: str, message: Message) -> None:
        if message == END:
            self._end_session(peer)
        elif message.kind == "packet":
            self._receive_packet(peer, message)
        elif not message.receiver:
            self._receive_about_the_link(peer, message)
        elif self.links[peer] is Link.UP:
            self._receive_on_an_edge(self.entries[message.receiver], message)

    def _receive_packet(self, peer: str, message: Message) -> None:
        self.net_sent[peer] -= 1
        entry = self.entries.get(message.receiver)
        if self.stage in (Stage.SEALED, Stage.EMPTY, Stage.OUT):
            self.noted.append(("not empty",))
        elif not entry or entry.is_closed or self.links[peer] is not Link.UP:
            self.noted.append(("stale",))
        else:
            entry.held.append(message.value)

    def _receive_on_an_edge(self, entry: Entry, message: Message) -> None:
        far = message.sender
        match message.kind:
            case "leave":
                self._note_leave(entry, far, message.value)
            case "vacated" if entry.is_leaving:
                if message.value == entry.serial or self._planted is Planted.NO_SERIAL:
                    entry.vacated.add(far)
            case "barrier":
                entry.barriers[*message.value, entry.name] = ""
            case "reply" if entry.barriers.get(message.value) == far:
                self._end_barrier(entry, message.value)
            case "close":
                entry.open_sources.discard(far)

    def _receive_about_the_link(self, peer: str, message: Message) -> None:
        link = self.links[peer]
        match message.kind:
            case "suspend":
                self.sent.append((peer, Message("suspended")))
                if link not in (Link.SUSPENDING, Link.GONE):
                    self._take_down(peer, Link.AWAY)
            case "suspended" if link is Link.SUSPENDING:
                self.links[peer] = Link.DOWN
            case "unbind":
                self._give_up(peer)
            case "recall" | "rebind" if link is Link.GONE:
                self.sent.append((peer, Message("unbind")))
            case "recall" | "rebind" if link not in (Link.UP, Link.SUSPENDING):
                self._rebind(peer, message)

    def _end_session(self, peer: str) -> None:
        link = self.links[peer]
        if link is Link.UP:
            self.noted.append(("cut",))
            for entry in self.entries.values():
                entry.vacated -= _on(peer, entry.sources)
                if self._planted is Planted.A_CUT_ENDS_A_LEAVE:
                    self._forget_leaves(entry, _on(peer, entry.hops))
        if link not in (Link.AWAY, Link.GONE):
            self.links[peer] = Link.DOWN

    # Rebinding

    @property
    def makes_promises(self) -> bool:
        is_deaf = self._planted is Planted.DEAF_WHILE_LEAVING
        return self.stage is Stage.SERVING or (self.stage is Stage.LEAVING and not is_deaf)

    def _rebind(self, peer: str, message: Message) -> None:
        if self.links[peer] is not Link.PROMISED:
            if not self.makes_promises:
                if message.kind == "rebind" and self._planted is not Planted.IGNORES_A_LATE_REBIND:
                    self._suspend(peer)
                return
            self._promise(peer)
        if message.kind == "rebind":
            self._restore(peer, *message.value)

    def _promise(self, peer: str) -> None:
        self.links[peer] = Link.PROMISED
        leaves = tuple((name, each.serial) for name, each in self.entries.items() if each.is_leaving)
        self.sent.append((peer, Message("rebind", value=(self.net_sent[peer], leaves))))
        for entry in () if self._planted is Planted.VACATED_OUTLASTS_A_PROMISE else self.entries.values():
            entry.vacated -= _on(peer, entry.sources)

    def _restore(self, peer: str, net_sent: int, leaves: tuple) -> None:
        self.links[peer] = Link.UP
        self.noted.append(("counted", peer, self.net_sent[peer] + net_sent))
        for entry in self.entries.values():
            for hop in sorted(_on(peer, entry.hops)):
                stays_vacated = hop in entry.answered and self._planted is not Planted.LAST_RESORT_ON_RETURN
                self._note_leave(entry, hop, dict(leaves).get(hop, 0))
                if stays_vacated and hop in entry.asked:
                    self._vacate(entry, hop)
                if entry.is_closed:
                    self._send(entry, hop, "close")
            if not entry.is_closed:
                entry.open_sources |= _on(peer, entry.sources)

    def _give_up(self, peer: str) -> None:
        if not (self.links[peer] is Link.AWAY and self._planted is Planted.REBINDS_WITHOUT_THE_CHECK):
            self.links[peer] = Link.GONE
        for entry in self.entries.values():
            entry.open_sources -= _on(peer, entry.sources)

    # What follows from the state

    def settle(self) -> None:
        for peer, link in self.links.items() if self.is_superseded else ():
            if link in (Link.DOWN, Link.RECALLED, Link.AWAY):
                self._give_up(peer)
        for entry in self.entries.values():
            self._review_leave(entry)
            self._move_on(entry)
            self._vacate_hops(entry)
            self._close(entry)
        self._seal()

    def next_hop(self, entry: Entry) -> str:
        """The first hop that is not leaving. Failing that, a leaving hop that it has not vacated."""
        live = [hop for hop in entry.hops if self._is_live(hop)]
        if staying := [hop for hop in live if hop not in entry.asked]:
            return staying[0]
        if self._is_vacated(entry) or self._planted is Planted.LEAVE_IS_NOT_PASSED_ON:
            return ""
        last_resorts = [hop for hop in live if hop not in entry.answered]
        return entry.used if entry.used in last_resorts else next(iter(last_resorts), "")

    def _move_on(self, entry: Entry) -> None:
        for barrier, hop in sorted(entry.barriers.items()):
            if hop and not self._is_live(hop):
                self._end_barrier(entry, barrier)
        hop = self.next_hop(entry)
        if entry.used and entry.used != hop and not entry.is_moving:
            if hop and self._is_live(entry.used) and self._planted is not Planted.NO_BARRIER:
                self._send_barrier(entry, (entry.name,))
            else:
                entry.used = ""
        if not entry.hops:
            self.noted += [("delivered", *packet) for packet in entry.held]
            entry.held.clear()
        while hop and entry.held and not entry.is_moving:
            entry.used = hop
            self.net_sent[hop[0]] += 1
            self._send(entry, hop, "packet", entry.held.pop(0))
        for barrier, sent_to in () if entry.held or entry.is_moving else sorted(entry.barriers.items()):
            if not sent_to:
                (self._send_barrier if entry.used else self._end_barrier)(entry, barrier)

    def _send_barrier(self, entry: Entry, barrier: tuple[str, ...]) -> None:
        entry.barriers[barrier] = entry.used
        self._send(entry, entry.used, "barrier", barrier)

    def _end_barrier(self, entry: Entry, barrier: tuple[str, ...]) -> None:
        del entry.barriers[barrier]
        if len(barrier) == 1:
            entry.used = ""
        elif self._is_live(asker := barrier[-2]):
            self._send(entry, asker, "reply", barrier[:-1])

    def _close(self, entry: Entry) -> None:
        has_input = entry.open_sources if entry.sources else not self.is_superseded
        if not (entry.is_closed or has_input or entry.held or entry.barriers):
            entry.is_closed = True
            for hop in filter(self._is_live, entry.hops):
                self._send(entry, hop, "close")

    # The ride-out

    def _review_leave(self, entry: Entry) -> None:
        """An entry is leaving if its switch is, or if an outage would leave it with no hop."""
        has_a_way = any(self._is_live(hop) and hop not in entry.asked for hop in entry.hops)
        passes_on = (
            bool(entry.asked) and not has_a_way and self._planted is not Planted.LEAVE_IS_NOT_PASSED_ON
        )
        is_leaving = bool(entry.sources) and (self.stage is not Stage.SERVING or passes_on)
        if is_leaving == entry.is_leaving or entry.is_closed:
            return
        entry.is_leaving = is_leaving
        entry.serial += is_leaving
        for source in entry.sources:
            if self.links[source[0]] in (Link.UP, Link.PROMISED):
                if self._planted is not Planted.VACATED_OUTLASTS_A_PROMISE or self._is_live(source):
                    entry.vacated.discard(source)
                self._send(entry, source, "leave", entry.standing_leave)

    def _note_leave(self, entry: Entry, hop: str, serial: int) -> None:
        self._forget_leaves(entry, [hop])
        if serial:
            entry.asked[hop] = serial

    def _forget_leaves(self, entry: Entry, hops) -> None:
        for hop in hops:
            entry.asked.pop(hop, None)
            entry.answered.discard(hop)

    def _is_vacated(self, entry: Entry) -> bool:
        """Whether it has no packet, and gets none until it has taken its `leave` back."""
        awaited = entry.open_sources - entry.vacated
        if self._planted is Planted.A_CUT_VACATES:
            awaited = {each for each in awaited if self.links[each[0]] in (Link.UP, Link.PROMISED)}
        return entry.is_closed or (entry.is_leaving and not (awaited or entry.held or entry.barriers))

    def _vacate_hops(self, entry: Entry) -> None:
        if self._is_vacated(entry) and not self.next_hop(entry):
            entry.used = ""
        in_use = {entry.used, self.next_hop(entry), *entry.barriers.values()}
        for hop in sorted(entry.asked):
            if self._is_live(hop) and hop not in entry.answered | in_use and not entry.is_closed:
                self._vacate(entry, hop)

    def _vacate(self, entry: Entry, hop: str) -> None:
        entry.answered.add(hop)
        self._send(entry, hop, "vacated", entry.asked[hop])

    def _seal(self) -> None:
        is_vacated = all(map(self._is_vacated, self.entries.values())) or self._planted is Planted.EARLY_GRANT
        if self.stage is Stage.LEAVING and is_vacated:
            self.stage = Stage.SEALED
            for peer, link in self.links.items():
                if link in (Link.UP, Link.PROMISED) and self._planted is not Planted.NO_SUSPEND:
                    self._suspend(peer)
        if self.stage is Stage.SEALED and Link.SUSPENDING not in self.links.values():
            self.stage = Stage.EMPTY

    def _suspend(self, peer: str) -> None:
        self.sent.append((peer, Message("suspend")))
        self._take_down(peer, Link.SUSPENDING)

    def _take_down(self, peer: str, link: Link) -> None:
        """Every edge of a suspended link counts as leaving and as vacated, until the link is rebound."""
        self.links[peer] = link
        for entry in self.entries.values():
            entry.asked |= dict.fromkeys(_on(peer, entry.hops), SUSPENDED)
            entry.answered |= _on(peer, entry.hops)
            entry.vacated |= _on(peer, entry.sources)

    def _is_live(self, far: str) -> bool:
        return self.links[far[0]] is Link.UP

    def _send(self, entry: Entry, far: str, kind: str, value=None) -> None:
        self.sent.append((far[0], Message(kind, entry.name, far, value)))


def _on(node: str, entries: tuple[str, ...]) -> set[str]:
    return {entry for entry in entries if entry[0] == node}
