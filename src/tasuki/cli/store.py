"""`store verify`, `backup` and `restore`. They go to the store itself, so they need no leader."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from tasuki.cli.cluster import State
from tasuki.cli.exits import ExitCode
from tasuki.errors import ConflictError, DamagedError, InputError, NotFoundError, TasukiError

if TYPE_CHECKING:
    from tasuki.client import Client
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.control.recovery import LostBlob
    from tasuki.store import Backup, Store

T = TypeVar("T")

app = typer.Typer(no_args_is_help=True, help="Verify, back up and restore what was acknowledged.")

_STOP_LEASE_S = 15
_WAIT_FOR_A_LEADER_S = 5.0
_REMEDY = "Run `tasuki apply --force` on the same deployment, or `tasuki store verify --repair-from BACKUP`."
_NO_LATER_STORE = (
    "This store does not know what happened after the backup. Any later versions are lost, and their numbers "
    "are given again unless this state folder has noted them."
)
_TOKENS_END = (
    "Any tenant's token or named token may have ended since, so none will work. Make new ones with `tasuki "
    "tenant rotate` and `tasuki token add`, or pass --keep-tokens if you know that none has ended."
)
_TOKENS_ARE_KEPT = "Any token that ended after the backup will work again."


@app.command()
def verify(
    state: State,
    repair_from: Annotated[
        Path | None, typer.Option(metavar="BACKUP", help="Take what is damaged from this backup.")
    ] = None,
) -> None:
    """Read the whole store, and check every record and blob. A repair undoes nothing that was acknowledged.

    Example:
      tasuki store verify --state run --repair-from monday.backup
    """
    from tasuki import store
    from tasuki.control import recovery

    copy = _on_store(state, store.read_store)
    lost = recovery.losses(copy)
    if lost and repair_from:
        good, damaged = store.read_backup(repair_from), {loss.digest for loss in lost}
        _on_store(state, lambda opened: store.repair(opened, good, damaged))
        copy = _on_store(state, store.read_store)
        lost = recovery.losses(copy)
        typer.echo(
            f"Repaired {len(damaged - {loss.digest for loss in lost})} of {len(damaged)} damaged blobs."
        )
    if lost:
        raise _damaged("The store is damaged.", lost, _REMEDY)
    typer.echo(f"The store is sound: {_summary(copy)}.")


@app.command()
def backup(
    file: Annotated[Path, typer.Argument(help="The backup to write.")],
    state: State,
    # Gains a backup of what is still sound in a damaged store, with no figure measured. It is off so that a
    # backup that lacks something never passes for a whole one. Turn it on when `verify` finds damage and no
    # sound backup is recent enough. No journal entry is about it.
    salvage: Annotated[bool, typer.Option("--salvage", help="Save a damaged store, to a new file.")] = False,
) -> None:
    """Copy the store as it is at one instant, and verify the copy. The cluster carries on meanwhile.

    Example:
      tasuki store backup monday.backup --state run
    """
    from tasuki.cluster import StateFolder

    _blueprint(state)  # A folder with no cluster is to get no lock.
    with StateFolder(state).turn_to_back_up():
        _back_up(file, state, salvage=salvage)


def _back_up(file: Path, state: Path, *, salvage: bool) -> None:
    from tasuki import store
    from tasuki.cluster import clock_origin
    from tasuki.control import recovery

    missed = _store_registers(state)
    copy = replace(_on_store(state, store.read_store), clock_origin_us=clock_origin.of(_blueprint(state)))
    if missed is None:
        missed = recovery.with_cells_on_switches(copy)
        _warn([f"The backup has no cells of {name} but those that were stored earlier." for name in missed])
    lost = recovery.losses(copy)
    if lost and (file.exists() or not salvage):
        remedy = f"{_REMEDY} With --salvage, the rest is saved to a file that does not exist yet."
        raise _damaged(f"The store is damaged, so {file} was not written.", lost, remedy)
    if (earlier := _earlier_backup(file)) and recovery.is_behind(copy, earlier):
        raise ConflictError(
            f"{file} may hold changes that this store has not been through, so it was not replaced. "
            "If the store was lost, restore that backup. Otherwise give another file."
        )
    if earlier and missed and recovery.lacks_cells_of(copy, earlier, missed):
        raise ConflictError(
            f"{file} has register cells that this backup would lack, so it was not replaced. "
            "Try again once a leader reaches the switches, or give another file."
        )
    asyncio.run(store.write_backup(copy, file))
    _warn([loss.message for loss in lost])
    typer.echo(f"Saved {_summary(copy)} to {file}.")


@app.command()
def restore(
    file: Annotated[Path, typer.Argument(help="A file from `tasuki store backup`.")],
    state: State,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list what it would take back.")] = False,
    only: Annotated[
        str | None, typer.Option(metavar="NAME", help="Only this deployment, while the others run on.")
    ] = None,
    accept_loss: Annotated[
        bool,
        typer.Option("--accept-loss", help="With --only: give up cells that the backup has no place for."),
    ] = False,
    keep_tokens: Annotated[
        bool,
        typer.Option("--keep-tokens", help="After a lost store: no token has ended since the backup."),
    ] = False,
) -> None:
    """Replace the store's content with a backup, from either kind of store.

    It first checks the backup, and lists each deployment, version and tenant that it would take back.

    Examples:
      tasuki store restore monday.backup --state fresh
      tasuki store restore monday.backup --state run --only acme.firewall
    """
    from tasuki import api, store
    from tasuki.cluster import StateFolder, ended_token
    from tasuki.control import given_versions, recovery
    from tasuki.control.domain.fleet import highest_epoch
    from tasuki.fabric import load_fabric

    copy, blueprint = store.read_backup(file), _blueprint(state)
    if only is not None:
        _restore_one(copy, only, state, asks=not yes, is_dry_run=dry_run, accept_loss=accept_loss)
        return
    lost = recovery.losses(copy)
    if any(loss.vital for loss in lost):
        raise _damaged(f"{file} is incomplete, so nothing was restored.", lost, "Use an earlier backup.")
    copy, faults = asyncio.run(recovery.converted(copy))
    _warn([*(loss.message for loss in lost), *faults])
    copy = _with_a_clock_origin(copy, blueprint)
    directory = blueprint.directory(StateFolder(state))
    fabric, homes = load_fabric(blueprint.fabric), recovery.homes_of(directory.nodes)
    is_moved = bool(claim := blueprint.claim_on_store) and _on_store(
        state, partial(store.belongs_to_another, cluster=claim)
    )
    ledger_after = partial(
        recovery.ledger_after_restore,
        copy,
        fabric,
        homes=homes,
        is_moved=is_moved,
        keeps_tokens=keep_tokens,
        noted_versions=given_versions.read(StateFolder(state).versions_file),
    )

    async def replace_content(opened: "Store") -> tuple[Mapping[str, bytes], Mapping[str, bytes]]:
        epoch = await highest_epoch(directory)
        return await store.restore(opened, copy, ledger_after, cluster=claim, above_epoch=epoch)

    try:
        present = _on_store(state, store.read_ledger)
        restored = ledger_after(present)
        _on_store(state, partial(store.require_room, backup=copy, present=present, restored=restored))
        listed = recovery.taken_back(copy, present, restored)
        _list("The restore makes these changes:", listed)
        if not recovery.knows_what_followed(copy, present):
            typer.echo(f"{_NO_LATER_STORE}\n{_TOKENS_ARE_KEPT if keep_tokens else _TOKENS_END}")
        elif not listed:
            typer.echo("The restore takes back no version, write or tenant.")
        if dry_run:
            return
        if not yes:
            typer.confirm("Whatever was acknowledged after this backup will be lost. Restore it?", abort=True)
        with _stopped(state):
            made = recovery.taken_back(copy, *_on_store(state, replace_content))
    except api.RefusedError as refusal:
        typer.echo(f"{file} does not fit this cluster's fabric, so nothing was restored.", err=True)
        for reason in refusal.reasons:
            typer.echo(f"  {reason.message}", err=True)
        typer.echo("Restore it onto the fabric that it was made on, and then change that.", err=True)
        raise typer.Exit(ExitCode.REFUSED) from None
    _list("The store changed meanwhile, so also:", [line for line in made if line not in listed])
    if oldest := recovery.state_of(copy).operator_tokens.get(blueprint.id):
        _warn(ended_token.after_a_restore(blueprint, StateFolder(state), oldest.number))
    typer.echo(f"Restored {_summary(copy)} from {file}.")


def _restore_one(
    copy: "Backup", name: str, state: Path, *, asks: bool, is_dry_run: bool, accept_loss: bool
) -> None:
    """It is an edit like any other, which the leader makes and `rollout undo` takes back."""
    import msgspec

    from tasuki.cli.remote.deployments import submit
    from tasuki.cli.remote.session import Session
    from tasuki.client import Client
    from tasuki.control import recovery
    from tasuki.control.leading.parcels import parcel_of

    copy, faults = asyncio.run(recovery.converted(copy))
    _warn(faults)
    parcel = asyncio.run(parcel_of(copy, name))
    with Client.from_state(state) as client:
        present = next((each for each in client.deployments() if each.name == name), None)
        instead = (
            f"instead of its version {present.version} and its present rows"
            if present
            else "as a new deployment"
        )
        typer.echo(f"{name} gets the backup's version {parcel.remains.version.number} and rows, {instead}.")
        if is_dry_run:
            return
        if asks:
            typer.confirm("Restore it?", abort=True)
        send = partial(client.restore_from_backup, name, msgspec.json.encode(parcel), accept_loss=accept_loss)
        # An edit starts from the version that serves, so one that overtook the restore would cancel it.
        waits = present and present.serving and present.state != "paused"
        if not submit(Session(client, as_json=False), name, send, wait_s=300 if waits else None):
            raise typer.Exit(ExitCode.REFUSED)


@app.command()
def serve(state: State) -> None:
    """Run this machine's store members alone, until interrupted, for a stopped cluster on several machines.

    Run it wherever there is a member. `verify`, `backup` and `restore` then work, and no switch starts.

    Example:
      tasuki store serve --state /var/lib/tasuki
    """
    from tasuki.cluster import StateFolder
    from tasuki.cluster.store_access import serve_members
    from tasuki.system.logs import configure_logging

    configure_logging("supervisor")
    say = partial(typer.echo, "Started. The store answers once all three members run. Ctrl-C ends it here.")
    asyncio.run(serve_members(_blueprint(state), StateFolder(state), say))


@contextlib.contextmanager
def _stopped(state: Path) -> Iterator[None]:
    """Have any leader let the packets in flight out, and save what the switches hold, as for a planned stop.

    A restore starts the cluster again. If the restore fails, this does. If it is killed, the lease runs out.
    """
    from tasuki.client import Client
    from tasuki.cluster import StateFolder

    with contextlib.ExitStack() as clients, contextlib.ExitStack() as on_failure:
        try:
            if StateFolder(state).info_file.exists():
                client = clients.enter_context(Client.from_state(state, patience_s=_WAIT_FOR_A_LEADER_S))
                if not client.cluster().stopped:  # A short request shows whether anybody leads.
                    on_failure.callback(_start_again, client)
                client.stop_cluster(lease_s=_STOP_LEASE_S)
        except TasukiError as error:
            _warn([f"The present packets, counts and registers could not all be saved. {error}"])
        yield
        on_failure.pop_all()


def _start_again(client: "Client") -> None:
    try:
        client.start_cluster()
    except TasukiError as error:
        _warn([f"The cluster may still be stopped. Run `tasuki cluster start`. {error}"])


def _store_registers(state: Path) -> list[str] | None:
    """Have the leader store the registers. Return the deployments that it missed, or None if none leads."""
    from tasuki.client import Client
    from tasuki.cluster import StateFolder

    if not StateFolder(state).info_file.exists():
        return None
    try:
        with Client.from_state(state, patience_s=_WAIT_FOR_A_LEADER_S) as client:
            client.cluster()  # Only a short request tells a paused orchestrator from a busy leader.
            missed = client.store_registers()
    except TasukiError as error:
        _warn([f"The present registers could not be stored. {error}"])
        return None
    _warn([f"The present registers of {name} could not all be stored." for name in missed])
    return missed


def _with_a_clock_origin(copy: "Backup", blueprint: "Blueprint") -> "Backup":
    from tasuki.cluster import clock_origin
    from tasuki.control import recovery
    from tasuki.control.persistence import ledger

    added = ledger.first_clock_origin(copy.values, clock_origin.of_a_backup(copy.clock_origin_us, blueprint))
    is_a_guess = added and copy.clock_origin_us is None
    if is_a_guess and len(blueprint.machines) > 1 and recovery.has_registers(copy):
        _warn(["The backup's timestamps count from each machine's boot. Clear registers that hold times."])
    return replace(copy, values=copy.values | added)


def _earlier_backup(file: Path) -> "Backup | None":
    """Read the backup that is about to be replaced, if it is good. Raise if the file is something else."""
    from tasuki import store

    if not file.exists() or (file.is_file() and not file.stat().st_size):
        return None
    try:
        if file.is_file():
            return store.read_backup(file)
    except DamagedError:
        return None
    except InputError:
        pass
    raise ConflictError(f"{file} is not a backup, so it was not replaced. Give another file.")


def _blueprint(state: Path) -> "Blueprint":
    from tasuki.cluster import StateFolder
    from tasuki.cluster.layout.blueprint import Blueprint

    file = StateFolder(state).blueprint_file
    if not file.exists():
        raise NotFoundError(f"No cluster has run in {state}. Start one with `tasuki up`.")
    return Blueprint.read(file)


def _on_store(state: Path, work: Callable[["Store"], Awaitable[T]]) -> T:
    from tasuki.cluster import StateFolder
    from tasuki.cluster.store_access import reach_store

    async def run() -> T:
        async with reach_store(_blueprint(state), StateFolder(state)) as opened:
            return await work(opened)

    return asyncio.run(run())


def _summary(copy: "Backup") -> str:
    blobs = len(copy.blobs) + len(copy.differences)
    return f"{len(copy.values)} records and {blobs} blobs of epoch {copy.epoch}"


def _damaged(verdict: str, lost: list["LostBlob"], remedy: str) -> DamagedError:
    return DamagedError("\n  ".join([verdict, *(loss.message for loss in lost)]) + f"\n{remedy}")


def _list(heading: str, lines: list[str]) -> None:
    if lines:
        typer.echo("\n  ".join([heading, *lines]))


def _warn(messages: list[str]) -> None:
    for message in messages:
        typer.echo(f"warning: {message}", err=True)
