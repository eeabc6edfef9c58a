"""Gives the versions of earlier releases what an edit now needs, to keep the meaning of their state.

`opening.py` runs each step once.
"""

import asyncio
from collections.abc import Callable
from dataclasses import replace

from tasuki.control.compiling.meanings import keep_names
from tasuki.control.compiling.pipeline_configs import program_in
from tasuki.control.persistence.conversion import Conversion
from tasuki.entries import Catalog
from tasuki.errors import NotFoundError
from tasuki.p4.bmv2.unnamed import names_of_p4c
from tasuki.p4.types.description import Types


async def keep_unnamed_externs(conversion: Conversion) -> None:
    """Pin the names that counts and members are stored under, and from which P4Runtime's ids are derived.

    Each stored document keeps the names that it had. Later ones get those of the latest version, from which
    an edit takes its members, and then those of the one that serves.
    """
    state, blobs, deployment = conversion.state, conversion.blobs, conversion.deployment
    by_version = {}
    for version in conversion.versions():
        try:
            body = await blobs.get_blob(version.document)
        except NotFoundError:  # Nothing can load a damaged document, and the others must keep their names.
            continue
        if names := await asyncio.to_thread(names_of_p4c, await asyncio.to_thread(program_in, body)):
            body = await asyncio.to_thread(keep_names, body, names)
            (document,) = await blobs.put_blobs([body])
            conversion.replace_version(replace(version, document=document, as_submitted=version.submitted))
            by_version[version.number] = names
    kept: dict[str, str] = {}
    for release in filter(None, map(state.release, (deployment.target, deployment.serving))):
        names = by_version.get(release.version, {})
        kept |= {name: own for name, own in names.items() if name not in kept and own not in kept.values()}
    if kept:
        state.deployments[deployment.id] = replace(deployment, kept_names=kept)


async def describe_types(conversion: Conversion) -> None:
    """Add the types to each catalog. One that has only plain numbers is spared, since it may be large."""

    def bear_on_edits(types: Types) -> bool:
        return bool(types.units) or any(each.enums or each.sign != "unseen" for each in types.values.values())

    await _describe_again(conversion, bear_on_edits)


async def describe_constants(conversion: Conversion) -> None:
    """Add the `const`s that give stored numbers their meaning, which Tasuki 0.7.0 did not describe."""
    await _describe_again(conversion, lambda types: any(v.named_constants for v in types.values.values()))


async def _describe_again(conversion: Conversion, is_needed: Callable[[Types], bool]) -> None:
    blobs = conversion.blobs
    for release in conversion.state.releases_of(conversion.deployment):
        if (version := conversion.version(release.version)) is None or not release.build.catalog:
            continue
        types = await asyncio.to_thread((await conversion.request_of(version)).types)
        if is_needed(types):
            catalog = await asyncio.to_thread(Catalog.decode, await blobs.get_blob(release.build.catalog))
            described = replace(catalog, schema=replace(catalog.schema, types=types))
            (stored,) = await blobs.put_blobs([await asyncio.to_thread(described.encode)])
            conversion.replace_build(release, replace(release.build, catalog=stored))
