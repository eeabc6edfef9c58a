"""Keyrings for tests."""

from pathlib import Path

import msgspec

from tasuki.system.private_files import replace_file
from tasuki.wire.keyring import Keyring, Keys


def keyring(secret: bytes = b"secret") -> Keyring:
    return Keyring(Keys((secret,), operator_tokens=("token",)))


def keyring_in(file: Path, *secrets: bytes) -> Keyring:
    """Another call with the same file changes the secrets of the keyring that the first call returned."""
    replace_file(file, msgspec.json.encode(Keys(secrets, operator_tokens=("token",))))
    return Keyring(file)
