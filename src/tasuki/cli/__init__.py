"""The `tasuki` command: one module for each group of commands, gathered in `root`.

Every module here is imported for `tasuki --help`. So each imports the rest of the product inside its
commands, and not at its top.
"""

from tasuki.cli.root import main

__all__ = ["main"]
