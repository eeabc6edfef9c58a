"""What is stored of a deployment: its versions, their builds, and where those are placed."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property

from tasuki.fabric import Reason
from tasuki.forwarding import Register
from tasuki.place import (
    SINGLE_FAILURE,
    Chain,
    ChainSegment,
    Copy,
    Load,
    Placed,
    Placement,
    Route,
    Routing,
    SidePaths,
    single_failures,
    subjects_without_an_endpoint,
)
from tasuki.rollout.model.guards import GuardRecord
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.run_states import RunState
from tasuki.shards import Sharding
from tasuki.split.result import COMPILER_VERSION

KEPT_VERSIONS = 10
"""Unless a deployment asks for more."""

HeldFiles = Mapping[int, tuple[str, ...]]
"""By a version's number, its `file` and then its `row_texts`."""
DisputedNumbers = tuple[tuple[tuple[str, ...], tuple[int, ...]], ...]
"""Each register with an enum, and the numbers that two versions give to other members."""


@dataclass(frozen=True, slots=True)
class Version:
    """One acknowledged deployment. `document` is the digest of its request.

    The times are those at which its phases ended (see `phases.py`). `detoured` are the other deployments
    whose traffic had to leave a switch for it.

    `file` is the document whose entries the next edit's are compared with: its own, unless a controller made
    it. `set_aside`, `own_rows` and `ranks` name blobs that an undo needs: see `entries/edits.py`. A
    version that `lacks_its_entries` kept entries that are stored nowhere, and cannot be restored. If an
    earlier version's settings were added to the request, `as_submitted` names the request without them.
    """

    deployment: str
    number: int
    document: str
    author: str
    metadata_bytes: int
    acknowledged_s: float
    live_s: float | None = None
    arrived_s: float | None = None
    read_s: float | None = None
    split_s: float | None = None
    loading_s: float | None = None
    routed_s: float | None = None
    flipped_s: float | None = None
    detoured: frozenset[str] = frozenset()
    message: str = ""
    file: str = ""
    set_aside: str = ""
    discarded_rows: int = 0
    lacks_its_entries: bool = False
    as_submitted: str = ""
    counter_epoch: int = 0
    row_texts: tuple[str, ...] = ()
    """The blobs that its documents name: see `entries/large_files.py`."""
    given_presets: str | None = None
    """As in its `Build`, for an undo to go back to."""
    amends: bool = False
    """Whether it only adds a controller's settings to the version before it."""
    brings_back: bool = False
    """Whether it is an undelete, a restore from a backup, or an undo that has brought rows back."""
    own_rows: str = ""
    ranks: str = ""
    written_sets: Mapping[str, int] = field(default_factory=dict)
    """The value sets that are written, each with what a row's mark has as `restored_in`."""
    amended_sets: tuple[str, ...] = ()
    """Those of them that a controller has written to this very version, or by making it."""
    held_files: HeldFiles = field(default_factory=dict)
    """Of the versions that it has passed over and that were written to, which a long pause would forget."""
    is_passed_over: bool = False
    """Whether a later version has started from an earlier one, so that it has changed nothing."""
    disputed: DisputedNumbers = ()
    """Between it and the version that served. No cell may be given such a number until it serves."""
    is_rejected: bool = False
    """Whether a guard has undone it."""
    forgotten_through: int = 0
    """The last of the forgotten versions just after it of which `forgotten_set_aside` gives an account."""
    forgotten_set_aside: tuple[tuple[int, str], ...] = ()
    """The number and the `set_aside` of each of those versions that had one, which an undo to it needs."""
    guard: GuardRecord | None = None
    is_cosmetic: bool = False
    """Whether its document differs from the last one's only in what no switch gets, such as a comment."""
    message_form: str = ""
    earlier_of_its_form: int = 0
    """How many of the versions just before it have its build's `message_form`: see `message_forms.py`."""

    @property
    def submitted(self) -> str:
        return self.as_submitted or self.document

    @property
    def blobs(self) -> set[str]:
        documents = self.document, self.submitted, self.file
        for_undos = *self.set_aside_by_number.values(), self.own_rows, self.ranks, self.given_presets or ""
        return {*documents, *for_undos, *self.row_texts}.union(*self.held_files.values()) - {""}

    @property
    def set_aside_by_number(self) -> dict[int, str]:
        """Name the blobs with what it, and the forgotten versions just after it, have set aside."""
        own = {self.number: self.set_aside} if self.set_aside else {}
        return own | dict(self.forgotten_set_aside)


@dataclass(frozen=True, slots=True)
class EntriesChange:
    """What a new version does to the present entries. Most fields are as in a `Version`."""

    file: str = ""
    set_aside: str = ""
    discarded_rows: int = 0
    restored_rows: int = 0
    row_texts: tuple[str, ...] = ()
    orphaned_rows: tuple[Reason, ...] = ()
    """One reason for each table, profile, meter or value set that is gone, and had written rows."""
    merged_strings: Mapping[str, Mapping[bytes, int]] | None = None
    """For an edit that merges string types, the strings that it was checked against. They must not change."""
    disputed: DisputedNumbers = ()
    own_rows: str = ""
    ranks: str = ""
    written_sets: Mapping[str, int] = field(default_factory=dict)
    amended_sets: tuple[str, ...] = ()
    held_files: HeldFiles = field(default_factory=dict)
    depends_on_its_origin: bool = False
    """Whether it must be worked out again if the latest version flips before it is acknowledged."""


@dataclass(frozen=True, slots=True)
class Receipt:
    """What a request with an idempotency key was answered, for whoever asks again.

    `restores` is the number of the version that it asked for, if it did not bring its own document.
    `copy` is the digest of the whole request, by which a repeat is known before anything in it is read.
    """

    document: str
    version: int
    metadata_bytes: int
    serial: int
    restores: int | None = None
    discarded_rows: int = 0
    restored_rows: int = 0
    warnings: tuple[Reason, ...] = ()
    copy: str = ""


@dataclass(frozen=True, slots=True)
class CarriedOut:
    """A request that made no version, kept by its idempotency key so that a repeat changes nothing.

    `request` is its digest. `token_sha256` is that of the token that it gave a tenant, if it did.
    That token can be made again from `token_salt` and the operator's token, which the store does not have.
    """

    author: str
    request: str
    serial: int
    token_sha256: str = ""
    token_salt: str = ""


@dataclass(frozen=True, slots=True)
class Build:
    """A version compiled into segments. `source` is the hash of its program, and the rest name blobs.

    `lineage` names the log of the writes that it meets (see `writes/log.py`). `unused_registers` are still
    declared, though no table uses them any more. They take no room on a switch, and their cells are stored.
    If any of them has presets, `unused_presets` names a bank with only their presets. `counter_epoch` names
    the last clearing of the counters (see `forwarding/epochs.py`).
    """

    chain: Chain
    source: str
    split: str
    programs: tuple[str, ...]
    banks: tuple[str, ...]
    catalog: str = ""
    lineage: int = 0
    compiler: int = COMPILER_VERSION
    unused_registers: tuple[Register, ...] = ()
    unused_presets: str = ""
    packet_out_fields: tuple[tuple[str, int], ...] | None = None
    """The names and widths in the header of a controller's packets, if it has a CPU port."""
    message_form: str = ""
    """A hash of how its packet-ins and digests are read. It is "" if that was not recorded."""
    counter_epoch: int = 0
    counter_sizes: Mapping[str, int] = field(default_factory=dict)
    """The sizes of its counters that have an index."""
    lost_cells: tuple[Reason, ...] = ()
    """One warning for each array that has fewer cells or bits than before this version, or is gone."""
    is_wrong: bool = False
    """It is outdated, and known to give its program another meaning. It gives way even to more bytes."""
    sharding: Sharding = field(default_factory=Sharding)
    has_row_state: bool = True
    """Whether its document may have direct counters, direct meters or `key_changes`."""
    given_presets: str | None = None
    """The blob with all its presets as files gave them, inherited or not. It is "" if there are none.

    It is None if that was not recorded.
    """
    types_outline: str = ""
    """An edit whose types have this outline needs no comparing with them: see `Types.outline`."""

    @property
    def registers(self) -> list[Register]:
        """All registers whose cells it keeps, in use or not."""
        used = [register for segment in self.chain.segments for register in segment.registers]
        return [*used, *self.unused_registers]

    def bank_with_presets_of(self, register: Register) -> str:
        holding = zip(self.chain.segments, self.banks, strict=True)
        return next((bank for segment, bank in holding if register in segment.registers), self.unused_presets)

    @property
    def is_outdated(self) -> bool:
        """Whether it was split by a compiler that has been mended since."""
        return self.compiler < COMPILER_VERSION


@cached_while_alive
def _excusals(_chain: Chain, _routing: Routing) -> dict[frozenset[str], Routing]:
    """Keep the last answer of `Release.excusing`. Each step asks again, about every pair of ports."""
    return {}


@dataclass(frozen=True, eq=False)
class Release:
    """A build and its placement. A repair or a better split is a new release of the same version."""

    serial: int
    version: int
    build: Build
    placement: Placement
    created_s: float
    detour_load: Load = field(default_factory=dict)
    detour_routes: tuple[Route, ...] = ()
    """The release's detour round drained switches, which is reserved if no generation holds that room."""

    def with_detour(self, detour: Routing) -> "Release":
        routes = tuple(route for route in detour.routes if route.share)
        return replace(self, detour_load=detour.load, detour_routes=routes)

    def routes_without(self, absent: frozenset[str]) -> tuple[Route, ...]:
        """Return the paths to keep to while these switches are away."""
        is_detoured = self.detour_routes and not absent.isdisjoint(self.carrying)
        return self.detour_routes if is_detoured else self.placement.routes

    def excusing(self, routing: Routing, racks: frozenset[str]) -> Routing:
        """Return routes in which the flows of these racks do not count as stranded."""
        if not (racks and routing.stranded):
            return routing
        known = _excusals(self.chain, routing)
        if racks not in known:
            excused = subjects_without_an_endpoint(self.chain, racks)
            stranded = tuple(each for each in routing.stranded if each.subjects not in excused)
            known.clear()
            known[racks] = replace(routing, stranded=stranded)
        return known[racks]

    def is_flawed_on(self, routing: Routing, inevitable: frozenset[str]) -> bool:
        """Say whether routes have a kind of flaw that its primary paths do not.

        The single failures with the `inevitable` labels do not count.
        """
        expected = {SINGLE_FAILURE, *(warning.code for warning in self.placement.warnings)}
        if not single_failures(routing.warnings) <= single_failures(self.placement.warnings) | inevitable:
            return True
        unexpected = (warning for warning in routing.warnings if warning.code not in expected)
        return bool(routing.stranded) or any(
            each.code != "no_backup" or not inevitable.issuperset(f"switch {name}" for name in each.subjects)
            for each in unexpected
        )

    def warnings_on_acknowledgement(self, mtu_bytes: int) -> tuple[Reason, ...]:
        """What its tenant must hear at once: what is lost or left out, and which failures would stop it."""
        failures = (each for each in self.placement.warnings if each.code == SINGLE_FAILURE)
        return *self.build.lost_cells, *self.chain.warnings_at(mtu_bytes), *failures

    @property
    def reserved_for_passes(self) -> Load | None:
        """Return the reserved load if packets may need another pass, since only it records their way back."""
        return self.placement.load if self.chain.passes > 1 else None

    @property
    def chain(self) -> Chain:
        return self.build.chain

    @property
    def placed(self) -> Placed:
        return self.chain, self.placement

    def copies(self) -> Iterator[tuple[ChainSegment, Copy]]:
        """Yield every copy, with the segment that it is a copy of."""
        for segment, copies in zip(self.chain.segments, self.placement.copies, strict=True):
            for copy in copies:
                yield segment, copy

    @cached_property
    def vnis(self) -> frozenset[int]:
        return frozenset(port.vni for port in self.chain.service.ports)

    @cached_property
    def switches(self) -> frozenset[str]:
        """The switches that are to hold a copy."""
        return frozenset(copy.switch for _, copy in self.copies())

    @cached_property
    def hosts(self) -> tuple[tuple[str, ...], ...]:
        """The switches that are to hold each segment, preferred first."""
        return tuple(tuple(copy.switch for copy in copies) for copies in self.placement.copies)

    @cached_property
    def copy_ids(self) -> frozenset[tuple[str, str]]:
        """The switch and the segment's id of each copy."""
        return frozenset((copy.switch, segment.id) for segment, copy in self.copies())

    @cached_property
    def carrying(self) -> frozenset[str]:
        """The switches that its packets and register writes cross while nothing is away."""
        paths = [route.path for route in self.placement.routes if route.share]
        return frozenset[str]().union(*paths, *self.placement.load)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class ExplicitRoutes:
    """All the paths of a routing that load a link, so that it can be laid again with no search.

    `shape` names the chain that it is for, and `hosts` are the copies that it uses. The switches
    `without_bypasses` have route entries for no more than these paths.
    """

    shape: str
    hosts: tuple[tuple[str, ...], ...]
    routes: tuple[Route, ...]
    side_paths: SidePaths
    load: Load
    without_bypasses: frozenset[str] = frozenset()


Step = tuple[ExplicitRoutes, ...]
"""Detours that fit together, for every release that may have to leave a switch so that it can be loaded."""


@dataclass(frozen=True, slots=True)
class Deployment:
    """A tenant's program, and the releases of it that matter now. The releases are given by their serials.

    `serving` has the traffic and `target` is to get it. A deleted deployment has no target. While the
    target is paused or stalled, the serving version may have to move, and `interim` is where it moves to.
    That goes before the target.

    A planned stop or a restore takes its routes away, and leaves `serving` as it is: see `run_states.py`.

    `id` differs between two deployments that had the same name. `stuck` says why `stuck_release`, which
    ought to move to other switches, could not.
    """

    id: str
    name: str
    tenant: str
    version: int
    target: int | None
    serving: int | None = None
    live_version: int | None = None
    paused: bool = False
    stuck: tuple[Reason, ...] = ()
    stuck_release: int | None = None
    interim: int | None = None
    run_state: RunState = RunState.RUNNING
    lacks_a_sound_split: bool = False
    """No new split could replace one that `is_wrong`, so that one takes no more packets."""
    counter_epoch: int = 0
    """The counter epoch of the version that serves. The counts of earlier epochs are dropped."""
    reachable_version: int | None = None
    unreachable_ports: tuple[int, ...] = ()
    """No packet that enters at any other port gets a version older than `reachable_version`."""
    committed_epoch: int = 0
    """The counter epoch of the last clearing that was committed, and that no undo has called off."""
    reverted_version: int = 0
    """No version that a restore has taken back had a higher number. Later versions skip those numbers."""
    kept_versions: int = KEPT_VERSIONS
    is_paused_by_an_edit: bool = False
    """Whether its pause came with a saved config, and nobody has asked for it since."""

    @property
    def highest_version(self) -> int:
        return max(self.version, self.reverted_version)

    kept_names: Mapping[str, str] = field(default_factory=dict, hash=False)
    """What each of its documents gets as `kept_names`: see `p4/bmv2/unnamed.py`."""

    @property
    def is_interrupted(self) -> bool:
        """Whether it has served, and is not yet back from a stop or a restore."""
        return self.serving is not None and self.run_state is not RunState.RUNNING

    @property
    def lacks_routes(self) -> bool:
        """Whether a stop or a restore has taken the routes of a release that is to serve again."""
        return self.is_interrupted and self.target is not None and not self.run_state.has_routes

    def withholds(self, release: Release) -> bool:
        return self.lacks_a_sound_split and release.build.is_wrong

    def is_stuck_on(self, release: Release | None) -> bool:
        return bool(self.stuck and release and release.serial == self.stuck_release)
