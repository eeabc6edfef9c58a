"""The text of a P4 program and of its own headers, which a version keeps so that two can be compared."""

import os
import re
from collections.abc import Sequence
from pathlib import Path

MOST_SOURCE_BYTES = 2 << 20
_INCLUDE = re.compile(
    r'^[ \t]*#[ \t]*include[ \t]*(["<])([^">\n\0]{1,200}\.(?:p4|h|p4inc|inc))[">]', re.MULTILINE
)


def read_sources(program: Path, include_dirs: Sequence[Path]) -> dict[str, str]:
    """Return the files by their paths from the program's folder, or none if they are too long together.

    Headers that come with p4c are left out. An `#ifdef` is not followed, so a header may be one too many.
    """
    sources: dict[str, str] = {}
    waiting, size_bytes = [program], 0
    while waiting:
        file = waiting.pop()
        if (name := os.path.relpath(file.resolve(), program.parent.resolve())) in sources:
            continue
        if (size_bytes := size_bytes + file.stat().st_size) > MOST_SOURCE_BYTES:
            return {}
        sources[name] = file.read_text(errors="replace")
        for quote, included in _INCLUDE.findall(sources[name]):
            folders = [file.parent, *include_dirs] if quote == '"' else include_dirs
            waiting += [each / included for each in folders if (each / included).is_file()][:1]
    return dict(sorted(sources.items()))
