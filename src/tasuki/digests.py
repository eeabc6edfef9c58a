"""Programs, banks and stored chunks are named by their content, the same way everywhere."""

import hashlib


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
