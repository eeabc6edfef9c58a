"""Tries this version's compiler on a copy of a store, before that version takes the cluster over."""

import asyncio
import time
from dataclasses import replace

from tasuki.control import recovery
from tasuki.control.compiling.builds import TargetCompiler, blobs_needed, compile_version, same_entries
from tasuki.control.compiling.request import read_request
from tasuki.fabric import Fabric, Refusal
from tasuki.place.network import Network
from tasuki.rollout import Compiled, CompileJob, Situation
from tasuki.rollout.operations.wrong_splits import without_a_replacement
from tasuki.rollout.view.observed import Observed
from tasuki.store import Backup, BackupBlobs


async def deployments_at_stake(
    copy: Backup, first_fabric: Fabric, target_compiler: TargetCompiler
) -> list[str]:
    """Return a message for each deployment whose split is known to be wrong, and cannot be replaced."""
    copy, _ = await recovery.converted(copy)
    state, blobs = recovery.state_of(copy), BackupBlobs(copy)
    fabric = state.topology.planned(first_fabric.machines) if state.topology else first_fabric
    situation = Situation(Network(fabric), state, Observed(), time.time())
    loop = asyncio.get_running_loop()

    def compiler(job: CompileJob) -> Compiled | Refusal:
        return asyncio.run_coroutine_threadsafe(_compile(job, blobs, target_compiler), loop).result()

    refusals = await asyncio.to_thread(without_a_replacement, situation, compiler)
    return [
        f"The split of {name} is known to be wrong, and no new one fits. {refusal.reasons[0].message}"
        for name, refusal in refusals.items()
    ]


async def _compile(
    job: CompileJob, blobs: BackupBlobs, target_compiler: TargetCompiler
) -> Compiled | Refusal:
    request = read_request(job.name, await blobs.get_blob(job.document))
    texts = {name: held or await blobs.get_blob(name) for name, held in request.row_texts.items()}
    request = replace(request, row_texts=texts)
    earlier = {digest: await blobs.get_blob(digest) for digest in blobs_needed(job)}
    build = job.own_build or job.earlier[-1]
    kept = same_entries(build, await blobs.get_blob(build.catalog))
    return compile_version(job, request, earlier, target_compiler, kept)
