"""How a deployment's program was cut."""

import asyncio

from tasuki import api
from tasuki.control import views
from tasuki.control.admission.builds import decode_split
from tasuki.control.leader import Leader
from tasuki.control.office import Office
from tasuki.rollout import Deployment, Release, Situation
from tasuki.split import Split


async def split_of(leader: Leader, release: Release) -> Split:
    return await asyncio.to_thread(decode_split, await leader.blobs.get(release.build.split))


async def explain(office: Office, situation: Situation, deployment: Deployment) -> api.Explanation:
    release = situation.state.target(deployment)
    return views.explanation(situation, release, await split_of(office.leader, release))
