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
from tasuki.rollout.model.deployment_records import Build, Deployment, KeptFiles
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
    """The version whose entries, settings and key changes it starts from."""
    stranded_in: int | None = None
    """The version that serves, if it may have writes that version `entries_of` has no place for."""
    amends: bool = False
    """Whether it only adds settings to the latest version, whose presets are then the `restored_presets`."""
    is_held: bool = False
    """Whether a pause holds the latest version back."""
    kept_files: KeptFiles = field(default_factory=dict)
    """Those of version `entries_of`, if a pause holds it back."""
    restored_files: KeptFiles = field(default_factory=dict)
    """For an undo, the `kept_files` of a restored version that was only ever held."""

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


def inheritance_of_next(
    state: State, deployment: Deployment | None, restores: int | None = None, *, amends: bool = False
) -> Inheritance:
    """Return what a deployment's next version would take over, if it were acknowledged now.

    Rows are read and written in the latest version, so they come from there. The exception is a controller's
    config that is saved and not committed: an edit replaces it, and starts from the rows that serve. So does
    an undo of all the versions that a pause holds back. Any other edit takes from the version that serves
    what the latest one has no place for.

    A clearing that a controller has committed is owed through any pause or save, and only an undo calls it
    off.
    """
    if deployment is None or deployment.target is None:
        return Inheritance()
    serving, latest = state.release(deployment.serving), state.target(deployment)
    inheritance = Inheritance.of(serving.build) if serving else Inheritance()
    entries_of, epoch = latest.version, latest.build.counter_epoch
    restored = state.versions.get(version_key(deployment.id, restores or 0))
    waiting = state.versions.get(version_key(deployment.id, latest.version))
    if restored:
        is_saved_again = deployment.paused and (serving is None or restored.number > serving.version)
        epoch = restored.counter_epoch if is_saved_again else inheritance.counter_epoch
        if serving and deployment.paused and not is_saved_again:
            entries_of = serving.version
    elif serving and deployment.paused and epoch > inheritance.counter_epoch >= deployment.committed_epoch:
        entries_of, epoch = serving.version, inheritance.counter_epoch
    if epoch > inheritance.counter_epoch:
        inheritance = Inheritance(counter_epoch=epoch)
    elif serving and waiting and entries_of != serving.version:
        if deployment.paused:
            inheritance = replace(inheritance, stranded_in=serving.version, kept_files=waiting.kept_files)
        elif waiting.strands_writes and waiting.carries_writes:
            inheritance = replace(inheritance, stranded_in=serving.version)
    is_held = bool(deployment.paused and serving and serving.version != latest.version)
    inheritance = replace(inheritance, entries_of=entries_of, is_held=is_held)
    if restored and restored.number not in _settled_versions(state, deployment, inheritance):
        inheritance = replace(inheritance, restored_files=restored.kept_files)
    restored_presets = restored.given_presets if restored else None
    if amends:  # The latest version may be an undo that has not flipped.
        restored_presets = latest.build.given_presets
    return replace(inheritance, restored_presets=restored_presets, amends=amends)


def _settled_versions(state: State, deployment: Deployment, inheritance: Inheritance) -> set[int]:
    """Return the versions whose kept rows count as written for the next one."""
    serving = state.release(deployment.serving)
    settled = {serving.version} if serving else set()
    return settled if inheritance.kept_files else settled | {inheritance.entries_of}


def settle_kept_rows(state: State, deployment: Deployment, inheritance: Inheritance) -> None:
    """Record in a draft which versions' kept rows an edit has taken for written, as any undo then must."""
    for number in _settled_versions(state, deployment, inheritance):
        key = version_key(deployment.id, number)
        if (version := state.versions.get(key)) and version.kept_files:
            state.versions[key] = replace(version, kept_files={})


def require_inheritance(state: State, name: str, restores: int | None, expected: Inheritance | None) -> None:
    """Raise unless a deployment's next version would still get the inheritance that its edit expects."""
    deployment = state.named(name)
    if expected is None or deployment is None:
        return
    if inheritance_of_next(state, deployment, restores, amends=expected.amends) != expected:
        raise InheritanceChangedError(f"The rollout of {name} went on during this edit. Send it again.")
