"""Brings one deployment's durable writes to its hosts, and works out which of them are live.

Three rules give each packet all the writes up to one revision, and none after:

1. A generation's first segment stamps a revision only once every later segment has it, on all their copies.
   That includes the copies in newer generations, which may resume this generation's packets.
2. A revision is *live* once every copy of the first segment stamps it, in each generation that packets may
   still enter, or may be about to. The writer never gives up on a silent host: the planner replaces the
   host's generation. A cut-off rack may go on with a replaced generation. That may be another deployment's,
   which had the port before. A revision that is live in all other generations is *reachable*.
3. A generation that is born behind the log is *lagging*, and is not committed. Writes do not wait for it
   until it has nearly caught up. It then *joins*, and stops lagging once it stamps all that was durable then.
   A generation that a log's first write overtakes lags too, unless the planner may already have seen it as
   ready. A host that fails to apply a write would keep its generation lagging for ever. In that case it is
   enough for the generation to be *level* with the serving generation, whose stamps are at least every
   revision that has ever been live.
4. A host whose outage its generation rides out is *absent* from when it is granted: no packet can reach it,
   and no write waits for it. Its generation is lagging, which keeps the host out, until the host has joined
   and caught up as in rule 3.

A new leader first asks the hosts that it inherits which revision they have. If a host is ahead of the store,
then the store is an old copy, and a new write would take a revision that the switches ignore.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from tasuki.forwarding import Run
from tasuki.forwarding.feeds import Fed, Feed, FeedRecord, piece_of
from tasuki.rollout import (
    AdminState,
    Build,
    Deployment,
    Generation,
    Situation,
    Stage,
    admitting_racks,
    is_cut_off,
    is_installed_again,
    others_routes_at,
    ports_at,
    still_carrying,
)
from tasuki.rollout.routing.vnis import places_of_release
from tasuki.writes.log import RECORD_OVERHEAD_BYTES, WriteLog, tables_in
from tasuki.writes.sharded import ShardedLog
from tasuki.writes.suspects import SuspectWrites

RETRY_S = 0.25
_MOST_DOUBLINGS = 4
"""Each failure in a row doubles the wait before a host is fed again, so many times at most."""
FEED_BYTES = 128 << 10
"""About 2,000 rows, which keep a switch from another tenant's feed for some 20 ms."""
CATCH_UP_FEED_BYTES = 640 << 10
"""For a generation that no write waits for yet. Each feed costs it a round trip."""


@dataclass(slots=True)
class _Host:
    """One copy of one segment, in one generation, as far as its answers have shown.

    The first segment meets packets that another copy has stamped only on their later passes.
    `through` is None until it has answered. `covered` may be later: nothing in between concerns it.
    `failed_after` is the last revision that it had applied when it last failed.
    """

    node: str
    segment: int
    meets_stamped_packets: bool
    tables: frozenset[str] = frozenset()
    through: int | None = None
    covered: int = 0
    needs: int = 0
    stamp: int = 0
    floor: int = 0
    has_answered: bool = False
    has_seen_the_end: bool = False
    has_failed: bool = False
    failed_after: int = 0
    failures: int = 0
    under_way: Feed | None = None
    piece: int = 0
    sent_s: float = 0.0
    retry_s: float = 0.0
    grant: int = 0
    """That of its last planned outage."""
    is_absent: bool = False
    rejoined_at: int | None = None
    """Once it is no longer absent, the revision that it must have before it takes packets."""

    def retry_at_once(self) -> None:
        """For a host that has failed, but has made progress or may have room now."""
        self.failures, self.retry_s = 1, -math.inf

    def has_nearly_caught_up(self, end: int) -> bool:
        return self.has_seen_the_end or self.has_failed or self.covered == end


@dataclass(slots=True)
class _Audience:
    """A generation's hosts. Writes wait for them once it has `joined_at` some revision."""

    generation: Generation
    build: Build
    log: WriteLog
    hosts: dict[tuple[str, int], _Host]
    joined_at: int | None
    is_lagging: bool
    is_inherited: bool
    may_be_committed: bool = False
    """All its hosts have held it, in some situation that the planner may be acting on."""
    firsts: list[_Host] = field(init=False)
    laters: list[_Host] = field(init=False)

    def __post_init__(self) -> None:
        self._list_present_hosts()

    def _list_present_hosts(self) -> None:
        present = [host for host in self.hosts.values() if not host.is_absent]
        self.firsts = [host for host in present if host.segment == 0]
        self.laters = [host for host in present if host.meets_stamped_packets]

    def follow_absences(self, generation: Generation) -> bool:
        """Begin afresh with each host that is newly granted. Say whether there is any."""
        self.generation, is_news = generation, False
        for key, host in self.hosts.items() if generation.ride else ():
            if (absence := generation.absences.get(host.node)) and absence.grant > host.grant:
                self.hosts[key] = _Host(*key, host.meets_stamped_packets, grant=absence.grant, is_absent=True)
                is_news = True
        if is_news:
            self._list_present_hosts()
        return is_news

    def take_hosts_back(self, situation: Situation, durable: int) -> None:
        for host in self.hosts.values() if self.generation.ride else ():
            is_near = (
                host.has_answered and not host.has_failed and host.has_nearly_caught_up(self.end(durable))
            )
            if host.is_absent and (is_near or self.log.is_empty) and self.can_feed(situation, host):
                host.is_absent, host.rejoined_at = False, 0 if self.log.is_empty else durable
                self._list_present_hosts()
            if host.rejoined_at is not None:
                has = min(host.covered, host.stamp if host.segment == 0 else math.inf)
                host.rejoined_at = host.rejoined_at if has < host.rejoined_at else None

    def can_feed(self, situation: Situation, host: _Host) -> bool:
        """An absent host is fed once it has its share again, unless it is drained and may be switched off."""
        if not host.is_absent:
            return situation.holds(host.node, self.generation)
        is_drained = situation.admin_state(host.node) is AdminState.DRAINED
        return not is_drained and is_installed_again(situation, self.generation, host.node)

    @property
    def awaits_a_host(self) -> bool:
        hosts = self.hosts.values() if self.generation.ride else ()
        return any(host.is_absent or host.rejoined_at is not None for host in hosts)

    @property
    def lacks_its_log(self) -> bool:
        """Whether its log has yet to be divided by shard for the first time."""
        return isinstance(self.log, ShardedLog) and not self.log.end and not self.log.is_empty

    def end(self, durable: int) -> int:
        """Return the last revision that its hosts can be fed."""
        return self.log.end if isinstance(self.log, ShardedLog) else durable

    def note_logged(self, records: Iterable[FeedRecord], end: int) -> None:
        """Take in records that have just been added to its log."""
        changed = {table: record.revision for record in records for table in tables_in(record)}
        for host in self.hosts.values():
            if own := host.tables.intersection(changed):
                host.needs = max(changed[table] for table in own)
            if host.through is not None and host.through >= host.needs:
                host.covered = max(host.covered, end)

    def prepared(self) -> float:
        """Return the last revision that every later segment could look up."""
        return min([host.covered for host in self.laters], default=math.inf)

    def live(self) -> float:
        """Return the revision that a packet which entered now would meet, at the least."""
        return math.inf if self.log.is_empty else min([host.stamp for host in self.firsts], default=math.inf)

    def is_failing(self) -> bool:
        return any(host.has_failed for host in self.hosts.values())

    @property
    def may_lack_room(self) -> bool:
        return any(host.failures for host in self.hosts.values())

    @property
    def is_stuck(self) -> bool:
        """Whether it fails to catch up. It has no packets, so it need not hold the log's floor back."""
        return self.is_lagging and self.may_lack_room

    def is_level_with(self, serving: "_Audience", joined_at: int) -> bool:
        """Say whether each host has every write that packets could need if these routes replaced `serving`.

        The first segment must stamp what `serving` stamps. Later segments may also resume packets that
        `serving` has stamped, unless they are of another build. A host that runs one release in
        both generations has a single replica for them, and so every write that their packets can meet.
        """
        stamps = {host.node: host.stamp for host in serving.firsts if host.has_answered}
        if not stamps or any(
            host.stamp < stamps.get(host.node, max(stamps.values())) for host in self.firsts
        ):
            return False
        if self.build != serving.build:
            return True
        is_same_release = self.generation.release == serving.generation.release
        shared = {(host.node, host.segment) for host in serving.laters if is_same_release}
        needed = min(joined_at, serving.highest_possible_stamp())
        return all((host.node, host.segment) in shared or host.covered >= needed for host in self.laters)

    def highest_possible_stamp(self) -> float:
        """Bound every leader's stamps: none has passed a record that a later segment fails to apply."""
        bounds = (
            _before_its_next_record(host, self.log, max(host.failed_after, host.covered))
            for host in self.laters
            if host.has_failed and host.failed_after >= self.log.floor
        )
        return min(bounds, default=math.inf)


class Feeding:
    """`revision` is the last durable one. `is_ahead` says that a host has writes which the store lacks.

    While it `is_idle`, only a write or an answer can give it anything to send.
    """

    def __init__(self, revision: int, logs: Mapping[int, WriteLog]) -> None:
        self.revision = revision
        self.is_ahead = self.is_idle = False
        self.wanted_floor = 0
        self._logs = logs
        self._stored_revision = revision
        self._fed_nodes: set[str] = set()
        self._has_followed = False
        self._audiences: dict[int, _Audience] = {}
        self._serving: _Audience | None = None
        self._shut: set[int] = set()
        self._cut_off: dict[int, set[int]] = {}
        """The superseded generations that only cut-off racks can still enter, and those racks' ports."""
        self._ended: set[int] = set()
        """The generations that packets may enter and no write reaches: a restore's, or a former user's."""
        self._numbers = itertools.count()
        self.suspects = SuspectWrites()

    @property
    def live(self) -> int:
        joined = (each.live() for each in self._audiences.values() if each.joined_at is not None)
        return 0 if self._ended else int(min([self.revision, *joined]))

    @property
    def oldest_stamp(self) -> int:
        """The revision that a new packet meets, at the least, also in routes that may soon be committed."""
        joined = (each for each in self._audiences.values() if each.joined_at is not None)
        stamps = (each.live() for each in joined if not each.is_stuck)
        return 0 if self._ended else int(min([self.revision, *stamps]))

    @property
    def reachable(self) -> int:
        """The revision that a packet meets, at the least, unless it enters at `unreachable_ports`."""
        if self._ended.difference(self._cut_off):
            return 0
        in_reach = (each for number, each in self._audiences.items() if number not in self._cut_off)
        return int(min([self.revision, *(each.live() for each in in_reach if each.joined_at is not None)]))

    @property
    def unreachable_ports(self) -> tuple[int, ...]:
        return tuple(sorted(set[int]().union(*self._cut_off.values())))

    @property
    def lagging(self) -> list[int]:
        return [number for number, each in self._audiences.items() if each.is_lagging or each.awaits_a_host]

    @property
    def is_failing(self) -> bool:
        """Whether a host could not apply its last feed, or writes are held back for crashing switches."""
        return self.suspects.are_held_back or any(
            audience.is_failing() for audience in self._audiences.values()
        )

    @property
    def may_lack_room(self) -> bool:
        """Whether a host has yet to apply records that it has failed to. Its old rows may be the cause."""
        return any(audience.may_lack_room for audience in self._audiences.values())

    @property
    def generations(self) -> list[Generation]:
        """The generations that packets may enter, now or soon."""
        return [audience.generation for audience in self._audiences.values()]

    @property
    def sharded_logs(self) -> list[ShardedLog]:
        logs = (audience.log for audience in self._audiences.values())
        return list({id(log): log for log in logs if isinstance(log, ShardedLog)}.values())

    def awaits_an_inherited_host(self, situation: Situation) -> bool:
        """Say whether an inherited host that may be in reach has yet to report its revision."""
        observed = situation.observed
        for audience in self._audiences.values():
            for host in audience.hosts.values() if audience.is_inherited else ():
                is_unheard = host.node not in observed.reports and host.node not in observed.down
                if not (host.has_answered or host.grant) and (
                    is_unheard or audience.can_feed(situation, host)
                ):
                    return True
        return False

    def follow(self, situation: Situation, generations: list[Generation]) -> None:
        """Take in a deployment's generations, oldest first, before their nodes hear of them."""
        committed = [generation for generation in generations if generation.stage is not Stage.PENDING]
        self._shut &= {generation.number for generation in generations}
        self._cut_off = {}
        for old in (each for each in committed[:-1] if each.number not in self._shut):
            racks = admitting_racks(situation, old)
            if not (racks and _can_carry_new_packets(situation, old)):
                self._shut.add(old.number)
            elif situation.observed.is_complete and all(is_cut_off(situation, r, committed) for r in racks):
                self._cut_off[old.number] = ports_at(situation.state, racks, committed)
        self._ended = {each.number for each in committed if each.stands_for_ended_routes} - self._shut
        if generations:
            self._follow_ports(situation, situation.state.deployments[generations[0].deployment])
        known, self._audiences = self._audiences, {}
        for generation in generations:
            release = situation.state.release(generation.release)
            if release and generation.number not in self._shut:
                audience = known.get(generation.number) or self._audience(generation, release.build)
                self._audiences[generation.number] = audience
                self.is_idle &= not audience.follow_absences(generation)
                audience.may_be_committed = (
                    audience.may_be_committed
                    or generation.stage is not Stage.PENDING
                    or not committed  # Then it is not followed through every report.
                    or all(situation.progress(host.node, generation) for host in audience.hosts.values())
                )
        self._serving = self._audiences.get(committed[-1].number) if committed else None
        self.suspects.keep_only({generation.release for generation in generations})
        self.is_idle &= known.keys() == self._audiences.keys()
        self._has_followed = True

    def _follow_ports(self, situation: Situation, deployment: Deployment) -> None:
        """Take in the other deployments' routes that may still serve this one's ports."""
        state = situation.state
        releases = list(filter(None, (state.release(deployment.serving), state.next_release(deployment))))
        places = frozenset[tuple[str, int]]().union(*map(places_of_release, releases))
        for other, racks in others_routes_at(situation, deployment.id, places):
            if not _can_carry_new_packets(situation, other):
                continue
            self._ended.add(other.number)
            committed = [g for g in state.generations_of(other.deployment) if g.stage is not Stage.PENDING]
            if situation.observed.is_complete and all(is_cut_off(situation, r, committed) for r in racks):
                services = (each.chain.service for each in releases)
                ports = {(p.endpoint, p.vni): p.port for each in services for p in each.host_ports}
                self._cut_off[other.number] = {port for (rack, _), port in ports.items() if rack in racks}

    @property
    def awaits_ended_routes(self) -> bool:
        return bool(self._ended)

    def _audience(self, generation: Generation, build: Build) -> _Audience:
        hosts: dict[tuple[str, int], _Host] = {}
        for node, entries in generation.routing.entries.items():
            for run in [entry.action for entry in entries if type(entry.action) is Run]:
                if (node, run.segment) not in hosts:
                    hosts[node, run.segment] = _Host(node, run.segment, run.segment > 0)
                hosts[node, run.segment].meets_stamped_packets |= run.earlier_passes > 0
        log = self._log_for(build)
        is_lagging = generation.stage is Stage.PENDING and not log.is_empty
        joined_at = None if is_lagging else 0
        return _Audience(generation, build, log, hosts, joined_at, is_lagging, not self._has_followed)

    def _log_for(self, build: Build) -> WriteLog:
        source, tables = self._logs[build.lineage], build.sharding.tables
        if not tables:
            return source
        for log in self.sharded_logs:
            if log.source is source and log.tables == tables:
                log.catalog = build.catalog  # The earlier build's may be deleted before it is needed.
                return log
        return ShardedLog(source=source, tables=tables, catalog=build.catalog)

    def note_divided(self, log: ShardedLog, records: list[FeedRecord], through: int) -> None:
        log.extend(records, through)
        for audience in self._audiences.values():
            if audience.log is log:
                audience.note_logged(records, through)

    def note_durable(self, revision: int, records: Mapping[int, FeedRecord]) -> None:
        """These records, by lineage, have just been added to their logs."""
        self.revision = revision
        for audience in self._audiences.values():
            record = records.get(audience.build.lineage)
            if record and not audience.may_be_committed and not audience.is_lagging:
                audience.is_lagging, audience.joined_at = True, None
            if not isinstance(audience.log, ShardedLog):
                audience.note_logged([record] if record else [], revision)

    def hear(self, node: str, fed: Fed) -> None:
        audience = self._audiences.get(fed.generation)
        host = audience.hosts.get((node, fed.segment)) if audience else None
        if audience is None or host is None or host.under_way is None or host.under_way.number != fed.number:
            return
        if host.under_way.records and fed.next_piece is None:
            self.suspects.note_answer((audience.generation.release, host.segment), node, fed.through)
        if fed.has_failed:  # The feed is sent again when its timer expires.
            host.retry_s = max(host.retry_s, host.sent_s + RETRY_S * 2 ** min(host.failures, _MOST_DOUBLINGS))
            host.has_failed, host.failures = True, host.failures + 1
            if fed.through > max(host.failed_after, host.through or 0):
                host.retry_at_once()
            host.failed_after = fed.through
            return
        if fed.next_piece is not None:
            # Otherwise this answers a repeat, and the wanted piece is already on its way.
            if fed.next_piece != host.piece:
                host.piece, host.retry_s = fed.next_piece, -math.inf
            return
        feed, host.under_way, host.has_failed = host.under_way, None, False
        host.failures = 0 if feed.records else host.failures
        if feed.after is None:
            self._begin(host, fed, audience.log)
        elif fed.through < feed.after:
            host.through, host.covered = None, 0  # A stray feed has made it start again.
        else:
            host.through, host.floor, host.stamp = max(feed.through, feed.after), feed.floor, fed.stamp
        if host.through is not None:
            end = audience.end(self.revision)
            host.covered = end if host.through >= host.needs else max(host.covered, host.through)

    def _begin(self, host: _Host, fed: Fed, log: WriteLog) -> None:
        self.is_ahead |= fed.through > (
            self.revision if host.node in self._fed_nodes else self._stored_revision
        )
        host.has_answered = True
        host.tables, host.stamp = frozenset(fed.tables), fed.stamp
        host.through = fed.through if fed.through >= log.floor else 0
        changed = [log.last_changed[table] for table in host.tables & log.last_changed.keys()]
        host.needs = max([log.floor, *changed])

    def has_reached(self, floor: int) -> bool:
        """Say whether no host will ever ask for a record up to `floor`, unless it starts again."""
        for audience in self._audiences.values():
            hosts = (host for host in audience.hosts.values() if host.has_answered or not host.is_absent)
            reached = (audience.end(self.revision), *(host.through or 0 for host in hosts))
            if not (audience.log.is_empty or audience.is_stuck) and min(reached) < floor:
                return False
        return True

    def note_compacted(self) -> None:
        """Have the generations that `has_reached` passed over catch up afresh, and failed hosts try again."""
        for number, audience in self._audiences.items():
            if audience.is_stuck:
                self._audiences[number] = self._audience(audience.generation, audience.build)
                self.is_idle = False
            for host in (each for each in audience.hosts.values() if each.has_failed):
                host.retry_at_once()

    def feeds(self, situation: Situation, now_s: float) -> Iterator[tuple[str, Feed]]:
        """Yield what each node is to be sent now."""
        prepared_in_newer: dict[int, float] = {}
        self.is_idle = True
        self.suspects.note_restarts(situation.observed.reports, now_s)
        for audience in reversed(self._audiences.values()):
            audience.take_hosts_back(situation, self.revision)
            self.is_idle &= not audience.awaits_a_host
            hosts, may_stamp = list(audience.hosts.values()), 0.0
            if audience.log.is_empty:
                hosts = [host for host in hosts if audience.is_inherited and not host.has_answered]
            else:
                self._catch_up(audience)
                may_stamp = min(audience.prepared(), prepared_in_newer.get(audience.build.lineage, math.inf))
                if audience.joined_at is not None:
                    prepared_in_newer[audience.build.lineage] = may_stamp
            for host in () if audience.lacks_its_log else hosts:
                stamp = int(min(may_stamp, self.revision)) if host.segment == 0 else 0
                is_due = self._is_due(host, audience.log, stamp, now_s)
                if is_due or host.under_way:
                    self.is_idle = False
                if is_due and audience.can_feed(situation, host):
                    if host.under_way is None or not host.piece:
                        host.under_way, host.piece = self._feed(audience, host, stamp), 0
                    feed = piece_of(host.under_way, host.piece)
                    size_bytes = sum(record.size_bytes for record in feed.records)
                    host.sent_s, host.retry_s = now_s, now_s + RETRY_S * (1 + size_bytes / FEED_BYTES)
                    segment = audience.generation.release, host.segment
                    if not self.suspects.must_hold_back(segment, feed, now_s):
                        self.suspects.note_sent(
                            segment, host.node, situation.observed.reports[host.node].boot, feed
                        )
                        yield host.node, feed

    def _catch_up(self, audience: _Audience) -> None:
        if not audience.is_lagging or audience.lacks_its_log:
            return
        hosts = audience.hosts.values()
        if audience.joined_at is None and all(
            h.has_nearly_caught_up(audience.end(self.revision)) for h in hosts
        ):
            audience.joined_at = self.revision
        if audience.joined_at is None:
            return
        audience.is_lagging = min(audience.live(), audience.prepared()) < audience.joined_at
        if audience.is_lagging and self._serving and self._serving.is_failing():
            audience.is_lagging = not audience.is_level_with(self._serving, audience.joined_at)

    def _is_due(self, host: _Host, log: WriteLog, stamp: int, now_s: float) -> bool:
        if host.under_way is not None:
            return not host.sent_s <= now_s < host.retry_s  # The clock may have been set back.
        if host.through is None:
            return True
        return (
            host.through < max(host.needs, self.wanted_floor) or host.stamp < stamp or host.floor < log.floor
        )

    def _feed(self, audience: _Audience, host: _Host, stamp: int) -> Feed:
        number, generation = next(self._numbers), audience.generation.number
        if host.through is None:
            return Feed(number, generation, host.segment)
        self._fed_nodes.add(host.node)
        end = audience.end(self.revision)
        applied = max(host.through, min(host.failed_after, end))
        if host.has_failed and applied >= audience.log.floor:
            # What it applied before it failed can go live, and only then can the rows before that be freed.
            short = _before_its_next_record(host, audience.log, max(applied, host.covered))
            if short > host.through or min(stamp, short) > host.stamp or host.floor < audience.log.floor:
                stamp, floor = min(stamp, short), audience.log.floor
                return Feed(number, generation, host.segment, applied, short, (), floor, stamp)
        records, size_bytes, through = [], 0, end
        for record in audience.log.after(max(host.through, host.covered)):
            changes = {space: each for space, each in record.changes.items() if space.name in host.tables}
            if changes:
                records.append(FeedRecord(record.revision, changes))
                size_bytes += records[-1].size_bytes + RECORD_OVERHEAD_BYTES
            if size_bytes >= (
                CATCH_UP_FEED_BYTES if audience.joined_at is None or host.is_absent else FEED_BYTES
            ):
                through = record.revision
                break
        host.has_seen_the_end |= through == end
        stamp = min(stamp, through) if through >= audience.log.floor else 0
        return Feed(
            number, generation, host.segment, host.through, through, tuple(records), audience.log.floor, stamp
        )


def _before_its_next_record(host: _Host, log: WriteLog, revision: int) -> int:
    """Return how far beyond a revision a host can be brought without applying anything."""
    for record in log.after(revision):
        if not host.tables.isdisjoint(tables_in(record)):
            break
        revision = record.revision
    return revision


def _can_carry_new_packets(situation: Situation, old: Generation) -> bool:
    """Say whether a packet that a rack admits now could be delivered by a superseded generation.

    A rack that is wholly out of reach may still admit packets. But once the generation has closed on all
    nodes in reach, those packets meet no entries unless the first segment also has a copy behind the cut. If
    it has, the packets are stamped there, and are delivered at once or when the rack is joined again.
    """
    if old.stage is not Stage.CLOSED or old.stands_for_ended_routes:
        return True
    return not still_carrying(situation, old).isdisjoint(old.hosts[0])
