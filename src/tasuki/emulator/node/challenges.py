"""Ends the sessions that were opened with a secret which a rotation has ended, and no others.

Closing a session loses the packets on it. So when this node forgets a secret, it challenges each neighbour
inside the open session. A true neighbour answers with the new secret, and its packets never wait.
"""

import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from tasuki.emulator.datapath.frames import Challenge, Proof
from tasuki.emulator.node.link import NodeLink
from tasuki.errors import InputError
from tasuki.wire.keyring import Keyring

LOOK_EVERY_S = 2.0
LOOKS_FOR_A_PROOF = 8
"""Twice the time for which a busy network may pass nothing. A process that was paused has made no looks."""
_NONCE_BYTES = 16


@dataclass(slots=True)
class _UnansweredChallenge:
    nonce: bytes
    looks: int = 0


class Challenges:
    """Methods need the datapath's lock, but for `are_due`."""

    def __init__(self, name: str, keyring: Keyring) -> None:
        self._name, self._keyring = name, keyring
        self._secrets = keyring.keys.secrets
        self._unanswered: dict[NodeLink, _UnansweredChallenge] = {}

    def are_due(self) -> bool:
        return bool(self._unanswered) or self._keyring.has_ended_any(self._secrets)

    def look(self, links: Iterable[NodeLink]) -> Iterator[NodeLink]:
        """Challenges every session if a secret has ended. Yields the links whose proof is overdue."""
        if self._keyring.has_ended_any(self._secrets):
            self._secrets = self._keyring.keys.secrets
            for link in links:
                if link.session and link not in self._unanswered:
                    self._unanswered[link] = _UnansweredChallenge(nonce := os.urandom(_NONCE_BYTES))
                    link.say(Challenge(nonce))
        for link, unanswered in list(self._unanswered.items()):
            unanswered.looks += 1
            if unanswered.looks > LOOKS_FOR_A_PROOF:
                yield link

    def hear(self, link: NodeLink, message: Challenge | Proof) -> None:
        """Raises InputError for a wrong proof."""
        own, neighbour = self._name.encode(), link.neighbour.encode()
        if isinstance(message, Challenge):
            link.say(Proof(self._keyring.prove(b"session", own, neighbour, message.nonce)))
        elif unanswered := self._unanswered.get(link):
            if not self._keyring.accepts(message.proof, b"session", neighbour, own, unanswered.nonce):
                raise InputError(f"{link.neighbour} does not know the cluster's new secret.")
            self.forget(link)

    def forget(self, link: NodeLink) -> None:
        self._unanswered.pop(link, None)
