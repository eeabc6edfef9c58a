"""The step of `opening.py` that records the presets of earlier releases' versions, for their undos."""

import asyncio
from dataclasses import replace

from tasuki.control.compiling.presets import PresetsByName, encode_given, presets_in_banks
from tasuki.control.persistence.conversion import Conversion
from tasuki.errors import InputError, NotFoundError, UnsupportedError
from tasuki.p4.presets import as_given
from tasuki.p4.runtime import load_presets
from tasuki.rollout import Build
from tasuki.rollout.model.deployment_records import Version
from tasuki.rollout.model.inheritance import Inheritance


async def note_given_presets(conversion: Conversion) -> None:
    """Take a version's presets from its banks if it still has a release, and else work them out.

    The versions before the serving one are gone through backwards, so that an undo changes only the presets
    that some undone document names.
    """
    state, deployment = conversion.state, conversion.deployment
    versions, releases = conversion.versions(), state.releases_of(deployment)
    if not releases:
        return
    named = {version.number: await _named_by(conversion, version) for version in versions}
    given = {
        each.version: await _of_build(conversion, each.build, named.get(each.version, {}))
        for each in releases
    }
    serving = later = releases[0].version
    for number in sorted(named.keys() - given.keys(), reverse=True):
        if number > serving:
            given[number] = {**given[serving], **named[number]}
            continue
        earlier = {name: cells for n, own in named.items() if n <= number for name, cells in own.items()}
        presets = dict(given[later])
        for name in named.get(later, {}):
            # A version that is no longer kept may have named the register.
            presets[name] = earlier.get(name, {} if 1 in named else presets.get(name, {}))
        given[number], later = {**presets, **named[number]}, number

    blobs = {number: blob for number, presets in given.items() if (blob := encode_given(presets))}
    digests = dict(zip(blobs, await conversion.blobs.put_blobs(list(blobs.values())), strict=True))
    for version in versions:
        conversion.replace_version(replace(version, given_presets=digests.get(version.number, "")))
    for each in releases:
        conversion.replace_build(each, replace(each.build, given_presets=digests.get(each.version, "")))


async def _named_by(conversion: Conversion, version: Version) -> PresetsByName:
    try:
        request = await conversion.request_of(version)
        if b"register_entries" not in request.entries:
            return {}
        program = await asyncio.to_thread(request.load_program)
        presets = (await asyncio.to_thread(load_presets, request.entries, program)).presets
    except (InputError, NotFoundError, UnsupportedError):  # No undo can restore such a document either.
        return {}
    return as_given(presets, request.entries, program)


async def _of_build(conversion: Conversion, build: Build, named: PresetsByName) -> PresetsByName:
    """Return the presets in a build's banks, with the signs of those that its document has `named` alike."""
    inheritance = Inheritance.of(build)
    banks = {name: await conversion.blobs.get_blob(name) for name in inheritance.preset_banks.values()}
    presets = dict(await asyncio.to_thread(presets_in_banks, inheritance, banks))
    moduli = {build.sharding.whole_name(each.name): 1 << each.width_bits for each in build.registers}
    for name in presets.keys() & named.keys():
        if {index: value % moduli[name] for index, value in named[name].items()} == presets[name]:
            presets[name] = named[name]
    return presets
