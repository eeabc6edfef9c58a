"""Notes which of an earlier compiler's splits are known to give their program another meaning."""

import asyncio
from dataclasses import replace

from tasuki.control.compiling.request import ParsedRequest
from tasuki.control.persistence.conversion import Conversion
from tasuki.errors import UnsupportedError
from tasuki.p4 import BUCKETS_PREFIX, LATER_CLONES, RATES_PREFIX, drops_later_clones
from tasuki.p4.assertions import checks_assertions
from tasuki.rollout import Build
from tasuki.split import tables_left_out

_FIRST_SOUND_COMPILER = 3
"""No split of this compiler, or of a later one, is known to be wrong."""


async def note_wrong_splits(conversion: Conversion) -> None:
    for release in conversion.state.releases_of(conversion.deployment):
        version = conversion.version(release.version)
        if version and release.build.compiler < _FIRST_SOUND_COMPILER:
            request = await conversion.request_of(version)
            if await asyncio.to_thread(was_misread, request, release.build):
                conversion.replace_build(release, replace(release.build, is_wrong=True))


def was_misread(request: ParsedRequest, build: Build) -> bool:
    """Say whether a program has anything that the compilers before the first sound one got wrong."""
    cut = (*build.sharding.tables, *build.sharding.arrays)
    if any(name.startswith((RATES_PREFIX, BUCKETS_PREFIX)) for name in cut):
        return True
    try:
        program = request.load_program(without=(LATER_CLONES, *tables_left_out(build.chain.warnings)))
    except UnsupportedError:
        return False  # Nothing is known of it, and no other split can be made.
    for table in program.tables().values():
        has_odd_prefixes = any(key.kind == "lpm" and program.bits(key.field) % 8 for key in table.keys)
        if table.initial_entries or (table.const_entries and has_odd_prefixes):
            return True
    return checks_assertions(program) or drops_later_clones(program)
