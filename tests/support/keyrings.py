"""Keyrings that hold one secret for good."""

from tasuki.wire.keyring import Keyring, Keys


def keyring(secret: bytes = b"secret") -> Keyring:
    return Keyring(Keys((secret,), operator_tokens=("token",)))
