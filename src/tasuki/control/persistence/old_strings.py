"""Before schema 6, strings were stored only by their type's name, and so could not follow a renamed type."""

import asyncio
import contextlib

from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.persistence.conversion import Conversion
from tasuki.errors import InputError, NotFoundError


async def note_string_types(conversion: Conversion) -> None:
    """Give each field the type that it has in the latest kept version in which that type has strings."""
    deployment, types = conversion.deployment, dict[str, str]()
    if not (numbers := conversion.state.strings.get(deployment.id)):
        return
    for version in conversion.versions():
        with contextlib.suppress(NotFoundError, InputError):  # No undo can bring such a version back.
            body = await conversion.blobs.get_blob(version.document)
            config = await asyncio.to_thread(load_config, deployment.name, body)
            types |= {field: name for field, name in config.pipeline.strings.types.items() if name in numbers}
    conversion.state.string_types[deployment.id] = types
