"""Programs, banks and stored chunks are named by their content, the same way everywhere."""

import hashlib
from pathlib import Path

import xxhash


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def digest_of_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def chunk_name(text: bytes | memoryview) -> str:
    """Name some rows of one deployment. No other tenant's are compared by it, so a quick hash will do."""
    return xxhash.xxh3_128_hexdigest(text)
