"""A note outside the store of each deployment's highest version number.

After the store was lost, a restore gives none of those numbers to other content. No edit waits for the note,
so it may lack the last moment's numbers. It also lacks those that leaders on other machines have given since.
"""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import structlog

from tasuki.rollout import State
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.indexed import differences
from tasuki.system.private_files import replace_file

_LOOK_EVERY_S = 0.1
_MOST_DEPLOYMENTS = 20_000
"""Deleted ones stay too, since a backup may have them. Those edited longest ago give way."""

log = structlog.get_logger()


def read(file: Path) -> dict[str, int]:
    """Return the numbers by deployments' ids. A note that is missing or damaged knows none."""
    try:
        return msgspec.json.decode(file.read_bytes(), type=dict[str, int])
    except (OSError, msgspec.DecodeError):
        return {}


async def keep_noting(file: Path, stored: Callable[[], State]) -> None:
    """Run until cancelled. No number falls, even if the store is a new and empty one."""
    highest = await asyncio.to_thread(read, file)
    seen: Mapping[str, Deployment] = {}
    while True:
        deployments = stored().deployments
        changed = filter(None, differences(seen, deployments).values())
        risen = [each for each in changed if each.highest_version > highest.get(each.id, 0)]
        seen = deployments
        for deployment in risen:
            highest.pop(deployment.id, None)
            highest[deployment.id] = deployment.highest_version
        while len(highest) > _MOST_DEPLOYMENTS:
            del highest[next(iter(highest))]
        try:
            if risen:
                await asyncio.to_thread(replace_file, file, msgspec.json.encode(highest), durable=False)
        except OSError as error:
            log.warning("the version numbers cannot be noted beside the store", error=str(error))
        await asyncio.sleep(_LOOK_EVERY_S)
