"""The examples that Tasuki comes with."""

import shutil
from pathlib import Path

from tasuki.errors import ConflictError, NotFoundError

EXAMPLES = Path(__file__).parent / "demo" / "examples"
"""Links to the contents of the checkout's examples/. A wheel holds copies in their place."""


def write_examples(folder: Path) -> None:
    """Copy the examples into a new folder."""
    if not (EXAMPLES / "fabric.json").is_file():
        raise NotFoundError("The examples come with all of Tasuki, and only tasuki-client is installed.")
    if folder.exists():
        raise ConflictError(f"{folder} exists already.")
    shutil.copytree(EXAMPLES, folder, ignore=shutil.ignore_patterns("__pycache__"))
