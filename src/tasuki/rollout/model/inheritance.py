"""What a new version takes over, and from which version. Nothing else decides that.

**A version inherits from the one that serves at its acknowledgement.** From that commit on, no earlier
version can flip, so the same version serves until the new one does. Versions that were paused, saved, undone
or overtaken in between never had the cells, and pass nothing on.

An edit is worked out from the inheritance at its start. The version before it may flip meanwhile, so the
acknowledging commit compares the inheritance once more, and the edit begins again if it has changed.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from tasuki.errors import UnavailableError
from tasuki.forwarding import Register
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.state import State, version_key
from tasuki.shards import Sharding


class InheritanceChangedError(UnavailableError):
    """An edit was worked out from an inheritance that it would no longer get."""


@dataclass(frozen=True, slots=True)
class Inheritance:
    """The arrays and entries that a version takes over. See `Build` for most fields."""

    registers: frozenset[Register] = frozenset()
    unused_registers: frozenset[Register] = frozenset()
    sharding: Sharding = field(default_factory=Sharding)
    """How the arrays are cut."""
    counter_epoch: int = 0
    counter_sizes: Mapping[str, int] = field(default_factory=dict)
    given_presets: str | None = ""
    preset_banks: Mapping[str, str] = field(default_factory=dict, compare=False)
    """By the name of each register that has presets, the bank with them."""
    restored_presets: str | None = None
    """For an undo, the `given_presets` of the version that it restores. See also `amends`."""
    entries_of: int = 0
    """The version whose entries, settings and key changes it starts from, or 0 if any would give the same."""
    amends: bool = False
    """Whether it only adds settings to the latest version, whose presets are then the `restored_presets`."""
    has_a_file: bool = True

    @classmethod
    def of(cls, build: Build) -> "Inheritance":
        return cls(
            frozenset(build.registers),
            frozenset(build.unused_registers),
            Sharding(arrays=build.sharding.arrays),
            build.counter_epoch,
            build.counter_sizes,
            build.given_presets,
            {each.name: build.bank_with_presets_of(each) for each in build.registers if each.presets},
        )

    @property
    def blobs(self) -> set[str]:
        return set(filter(None, (self.given_presets, self.restored_presets, *self.preset_banks.values())))


def release_with_the_cells(state: State, deployment: Deployment) -> Release | None:
    """Return the release that serves. One that has come back with saved cells stands in until any does."""
    if serving := state.release(deployment.serving):
        return serving
    latest = state.release(deployment.target)
    has_cells = latest and any(each.id in state.saved_cells for each in latest.build.registers)
    return latest if has_cells else None


def inheritance_of_next(
    state: State,
    deployment: Deployment | None,
    restores: int | None = None,
    *,
    amends: bool = False,
    has_a_file: bool = True,
) -> Inheritance:
    """Return what a deployment's next version would take over, if it were acknowledged now.

    Entries come from the version that serves, which gets every write. They come from the latest version only
    if none serves, if a clearing is owed, or if a controller's version overtakes it. That version brings no
    file, and so must not take away the one that is rolling out.

    A clearing that a controller has committed is owed through any pause or save, and only an undo calls it
    off.
    """
    if deployment is None or deployment.target is None:
        return Inheritance()
    serving, latest = state.release(deployment.serving), state.target(deployment)
    with_cells = release_with_the_cells(state, deployment)
    inheritance = Inheritance.of(with_cells.build) if with_cells else Inheritance()
    epoch, restored = (
        latest.build.counter_epoch,
        state.versions.get(version_key(deployment.id, restores or 0)),
    )
    if restored:
        is_saved_again = deployment.paused and (serving is None or restored.number > serving.version)
        epoch = restored.counter_epoch if is_saved_again else inheritance.counter_epoch
    elif serving and deployment.paused and epoch > inheritance.counter_epoch >= deployment.committed_epoch:
        epoch = inheritance.counter_epoch
    if clears := epoch > inheritance.counter_epoch:
        inheritance = Inheritance(counter_epoch=epoch)
    # Tasuki 0.3.0 forgot even the record of a version that still served.
    origin = state.versions.get(version_key(deployment.id, serving.version)) if serving else None
    builds_on_latest = amends or not (has_a_file or deployment.paused) or (clears and not restored)
    entries_of = latest.version if origin is None or builds_on_latest else origin.number
    restored_presets = restored.given_presets if restored else None
    if amends:  # The latest version may be an undo that has not flipped.
        restored_presets = latest.build.given_presets
    return replace(
        inheritance,
        entries_of=entries_of,
        restored_presets=restored_presets,
        amends=amends,
        has_a_file=has_a_file,
    )


def as_of(
    state: State, deployment: Deployment | None, restores: int | None, earlier: Inheritance
) -> Inheritance:
    """Return what the edit that had an `earlier` inheritance would take over now."""
    return inheritance_of_next(
        state, deployment, restores, amends=earlier.amends, has_a_file=earlier.has_a_file
    )


def require_inheritance(state: State, name: str, restores: int | None, expected: Inheritance | None) -> None:
    """Raise unless a deployment's next version would still get the inheritance that its edit expects."""
    deployment = state.named(name)
    if expected is None or deployment is None:
        return
    present = as_of(state, deployment, restores, expected)
    if replace(present, entries_of=expected.entries_of and present.entries_of) != expected:
        raise InheritanceChangedError(f"The rollout of {name} went on during this edit. Send it again.")
