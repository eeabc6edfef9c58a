"""Checks that a backup is complete and fits a fabric, and builds the ledger that restores it."""

import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, replace

import msgspec

from tasuki import api
from tasuki.control.persistence import ledger, lineage, opening, schema
from tasuki.fabric import Fabric
from tasuki.rollout import State
from tasuki.rollout.model.records import HomeRecord, Topology, pack
from tasuki.rollout.operations import restored_registers, restoring, reverting
from tasuki.store import Backup, BackupBlobs
from tasuki.wire.directory import NodeAddresses
from tasuki.writes import log as write_log


@dataclass(frozen=True, slots=True)
class LostBlob:
    """A blob that the ledger names, and that is damaged or missing. Without a `vital` one, traffic stops."""

    digest: str
    message: str
    vital: bool


def state_of(copy: Backup) -> State:
    return ledger.load_state(schema.migrated(copy.values))


async def converted(copy: Backup) -> tuple[Backup, list[str]]:
    """Return a backup as this release would store it, and a message for each fault in converting it."""
    blobs, now_s = BackupBlobs(copy), time.time()
    changes = await opening.changes_to_open(blobs, copy.values, now_s=now_s)
    new = replace(
        copy, values=schema.applied(copy.values, changes), blobs=[*copy.blobs, *blobs.added.values()]
    )
    events = state_of(new).events.values() if changes else ()
    return new, [event.message for event in events if (event.kind, event.at_s) == (opening.FAULT, now_s)]


def with_cells_on_switches(copy: Backup) -> list[str]:
    """Name the deployments that have a register whose latest cells were on the switches."""
    state = state_of(copy)
    return [
        each.name for each in state.deployments.values() if restored_registers.in_switches(state, each.id)
    ]


def has_registers(copy: Backup) -> bool:
    """Say whether any tenant's program declares a register."""
    state = state_of(copy)
    return any(restored_registers.registers_of(state, each) for each in state.deployments.values())


def lacks_cells_of(copy: Backup, earlier: Backup, deployments: Collection[str]) -> bool:
    """Say whether an `earlier` backup has better cells of a register that these deployments still use."""
    new, old = state_of(copy), state_of(earlier)
    named = (each for each in new.deployments.values() if each.name in deployments)
    in_use = {register for each in named for register in restored_registers.in_switches(new, each.id)}
    for register in in_use & old.saved_cells.keys():
        ours, theirs = new.saved_cells.get(register), old.saved_cells[register]
        if theirs.pages and (ours is None or ours.stamp < theirs.stamp):
            return True
    return False


def losses(copy: Backup) -> list[LostBlob]:
    """List what a copy should hold and does not. Damage to a blob that nothing names is no loss."""
    sound = copy.sound_blobs()
    return [loss for loss in _possible_losses(state_of(copy)) if loss.digest not in sound]


def is_behind(copy: Backup, earlier: Backup) -> bool:
    """Say whether a backup does not continue the history of an `earlier` backup.

    That happens if the store was lost or rolled back. But an earlier copy that never held anything is no
    loss.
    """
    new, old = state_of(copy), state_of(earlier)
    ours, theirs = lineage.of(copy.values), lineage.of(earlier.values)
    if _is_blank(old):
        return False
    if theirs:
        return not ours or not ours.continues(
            theirs, commit=copy.last_commit, earlier_commit=earlier.last_commit
        )
    if ours:  # Nothing shows where the earlier copy came from. It is also the only way back to its version.
        return True
    return new.serial < old.serial or (_is_blank(new) and bool(old.deployments or old.tenants))


def _is_blank(state: State) -> bool:
    has_history = any(event.deployment or event.kind == "tenant_removed" for event in state.events.values())
    return not (state.deployments or state.tenants or has_history)


def homes_of(nodes: Mapping[str, NodeAddresses]) -> dict[str, HomeRecord]:
    """Return where these nodes run, in the form that a topology stores."""
    homes = {}
    for name, node in nodes.items():
        kinds = ("p4runtime", "link", "vxlan", "process_probe")
        addresses = {kind: str(address) for kind in kinds if (address := getattr(node, kind))}
        homes[name] = HomeRecord(node.machine, node.device_id, addresses)
    return homes


def ledger_after_restore(
    copy: Backup,
    fabric: Fabric,
    replaced: Mapping[str, bytes],
    *,
    homes: Mapping[str, HomeRecord] | None = None,
    is_moved: bool = False,
    keeps_tokens: bool = False,
    noted_versions: Mapping[str, int] | None = None,
) -> dict[str, bytes]:
    """Return the ledger that takes the place of `replaced`. Running nodes see it as a later state.

    The fabric stays as it is: the one in `replaced`, with any change that is under way, or else `fabric`. A
    copy that does not fit it is refused. With the `homes` of its nodes `fabric` is stored too, since a lost
    store may have been all that could tell of a change, to an orchestrator or a machine that missed it. If
    the store `is_moved` from another cluster file, that file's homes and machines are dropped. The
    `noted_versions` stand in for a store that does not know what followed the backup.
    """
    saved, latest = state_of(copy), ledger.load_state(schema.migrated(replaced))
    if is_moved:
        latest = _without_machines(latest)
    if topology := latest.topology:
        fabric = replace(topology, drained_links=frozenset()).planned(fabric.machines)
    ours, theirs = lineage.of(replaced), lineage.of(copy.values)
    state = restoring.restored(
        saved,
        fabric.on_machines({node: home.machine for node, home in homes.items()}) if homes else fabric,
        after_serial=ledger.serial_of(replaced),
        now_s=time.time(),
        latest=latest,
        is_same_store=bool(ours and theirs and ours.identity == theirs.identity),
        is_its_past=bool(ours and theirs and ours.has_had_the_stretch_of(theirs, commit=copy.last_commit)),
        was_its_past=bool(ours and theirs and ours.has_undone(theirs, commit=copy.last_commit)),
        keeps_tokens=keeps_tokens,
    )
    if noted_versions and not knows_what_followed(copy, replaced):
        reverting.skip_noted_numbers(state, noted_versions)
    if homes and not topology:
        serial, last_device_id = state.next_serial(), max(home.device_id for home in homes.values())
        last_device_id = max(last_device_id, saved.topology.last_device_id if saved.topology else 0)
        state.set_topology(Topology(pack(fabric), serial, serial, homes=homes, last_device_id=last_device_id))
    if reasons := [api.Reason.model_validate(each) for each in restoring.misfits(state, fabric)]:
        raise api.RefusedError(f"The backup does not fit the fabric. {reasons[0].message}", reasons)
    values = {**schema.migrated(copy.values), **ledger.changes(saved, state)}
    values |= lineage.new_stretch(copy.values, after_commit=copy.last_commit, replaced=ours)
    for deployment, (in_backup, present) in _heads_that_go_back(copy.values, replaced, saved).items():
        head = msgspec.structs.replace(in_backup, revision=write_log.revision_after(present.revision))
        values[write_log.head_key(deployment)] = msgspec.msgpack.encode(head)  # A revision only rises.
    return {key: value for key, value in values.items() if value is not None}


def taken_back(copy: Backup, replaced: Mapping[str, bytes], restored: Mapping[str, bytes]) -> list[str]:
    """Say what changes for tenants, a line at a time, if the ledger `replaced` gives way to `restored`."""
    before, after = ledger.load_state(schema.migrated(replaced)), ledger.load_state(restored)
    lines = list(reverting.taken_back(before, after))
    for deployment, (in_backup, present) in _heads_that_go_back(copy.values, replaced, after).items():
        name = after.deployments[deployment].name
        lines.append(
            f"{name} loses its writes after revision {in_backup.revision}, up to {present.revision}."
        )
    return lines


def knows_what_followed(copy: Backup, replaced: Mapping[str, bytes]) -> bool:
    """Say whether a ledger has been through all that the backup holds, if only before another restore."""
    ours, theirs = lineage.of(replaced), lineage.of(copy.values)
    if not (ours and theirs) or ledger.serial_of(replaced) < ledger.serial_of(copy.values):
        return False
    commit = copy.last_commit
    return ours.has_had_the_stretch_of(theirs, commit=commit) or ours.has_undone(theirs, commit=commit)


def _heads_that_go_back(
    saved: Mapping[str, bytes], replaced: Mapping[str, bytes], state: State
) -> dict[str, tuple[write_log.LogHead, write_log.LogHead]]:
    """Return the backup's and the present head of each deployment's log that has had writes in between."""

    def head(values: Mapping[str, bytes], deployment: str) -> write_log.LogHead:
        stored = values.get(write_log.head_key(deployment))
        return msgspec.msgpack.decode(stored, type=write_log.LogHead) if stored else write_log.LogHead()

    heads = {each: (head(saved, each), head(replaced, each)) for each in sorted(state.deployments)}
    return {each: (old, new) for each, (old, new) in heads.items() if new.revision > old.revision}


def _without_machines(state: State) -> State:
    """Leave out the machines of another cluster file, and the orders that they were given."""
    state = state.draft()
    state.topologies, state.machines = {}, {}
    for name, node in list(state.nodes.restarting.items()):
        state.nodes[name] = replace(node, ended_boot=None)
    return state


def _possible_losses(state: State) -> Iterator[LostBlob]:
    for release in state.releases.values():
        version, build = f"version {release.version} of {release.chain.name}", release.build
        yield LostBlob(build.split, f"The split of {version} is damaged.", vital=True)
        if build.catalog:
            yield LostBlob(build.catalog, f"The entries that {version} starts from are damaged.", vital=True)
        if build.unused_presets:
            yield LostBlob(
                build.unused_presets, f"The presets that {version} keeps are damaged.", vital=False
            )
        for index, (program, bank) in enumerate(zip(build.programs, build.banks, strict=True)):
            yield LostBlob(program, f"Segment {index} of {version} is damaged.", vital=True)
            yield LostBlob(bank, f"The entries of segment {index} of {version} are damaged.", vital=True)
    for name, deleted in state.trash.items():
        for digest in deleted.remains.blobs:
            yield LostBlob(digest, f"What would undo the deletion of {name} is damaged.", vital=False)
    for kept in state.versions.values():
        deployment = state.deployments[kept.deployment]
        message = f"The request for version {kept.number} of {deployment.name} is damaged."
        for digest in (kept.document, *kept.row_texts):
            yield LostBlob(
                digest, message, vital=kept.number in (deployment.version, deployment.live_version)
            )
        files = {kept.submitted, kept.file}.union(*kept.held_files.values())
        for digest in files - {kept.document, ""}:  # Before 0.5.0 there was no `file`.
            yield LostBlob(digest, message, vital=False)
        if kept.given_presets:
            message = f"The record of the presets of version {kept.number} of {deployment.name} is damaged."
            yield LostBlob(kept.given_presets, message, vital=False)
        for digest in filter(None, (kept.own_rows, kept.ranks)):
            message = f"The record of the rows of version {kept.number} of {deployment.name} is damaged."
            yield LostBlob(digest, message, vital=False)
        for number, digest in kept.set_aside_by_number.items():
            message = f"The rows that version {number} of {deployment.name} discarded are damaged."
            yield LostBlob(digest, message, vital=False)
