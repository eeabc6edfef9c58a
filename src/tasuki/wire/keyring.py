"""The secrets that a process presents and accepts. They change at run time during a rotation."""

import functools
import hmac
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

PROOF_BYTES = 32


@dataclass(frozen=True, slots=True)
class Keys:
    """Of each kind the first is shown, and all are accepted. There are two only during a rotation."""

    secrets: tuple[bytes, ...]
    operator_tokens: tuple[str, ...] = ()
    token_numbers: tuple[int, ...] = (1, 1)
    """For each operator's token, the number of the secrets that it came with."""
    cluster: str = ""
    """The id of the cluster whose rotations the numbers count."""
    start: str = ""
    """Without TLS, a name that is new each time the cluster starts."""


@dataclass(frozen=True, slots=True)
class Keyring:
    """`source` is the keys themselves, or a file of them. A new file holds from the instant it is there."""

    source: Keys | Path

    @property
    def keys(self) -> Keys:
        if isinstance(self.source, Keys):
            return self.source
        return _read(self.source, edition_of(self.source))

    def prove(self, *parts: bytes) -> bytes:
        """Return a proof that the sender of these parts knows the cluster's secret."""
        return _proof(self.keys.secrets[0], parts)

    def all_proofs(self, *parts: bytes) -> list[bytes]:
        """Return what `prove` returns, and then the same under any other secret that is accepted."""
        return [_proof(secret, parts) for secret in self.keys.secrets]

    def accepts(self, proof: bytes, *parts: bytes) -> bool:
        """Say whether `proof` was made for these parts, with a secret that is still good."""
        return bool(self.proved_by(proof, *parts))

    def proved_by(self, proof: bytes, *parts: bytes) -> tuple[bytes, ...]:
        """Return the accepted secret with which `proof` was made for these parts, if there is one."""
        return tuple(each for each in self.keys.secrets if hmac.compare_digest(proof, _proof(each, parts)))

    def has_ended_any(self, secrets: Iterable[bytes]) -> bool:
        """Say whether a rotation has ended one of these secrets, and with it the trust that it earned."""
        try:
            return not set(self.keys.secrets).issuperset(secrets)
        except OSError:  # A failing disk is no rotation, and must end no connection.
            return False

    def is_operators(self, token: str) -> bool:
        """Go by this machine's files alone. Only the leader knows whether the token has ended elsewhere."""
        return any(hmac.compare_digest(token.encode(), each.encode()) for each in self.keys.operator_tokens)


def edition_of(file: Path) -> tuple[int, int]:
    """Return something that differs once the file has been replaced."""
    status = file.stat()
    return status.st_ino, status.st_mtime_ns


@functools.lru_cache(maxsize=8)
def _read(file: Path, _edition: tuple[int, int]) -> Keys:
    return msgspec.json.decode(file.read_bytes(), type=Keys)


def _proof(secret: bytes, parts: tuple[bytes, ...]) -> bytes:
    """Parts are length-prefixed, so that none can run into the next."""
    message = b"".join(len(part).to_bytes(4, "big") + part for part in parts)
    return hmac.digest(secret, message, "sha256")
