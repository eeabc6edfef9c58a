"""Decides exactly whether chains can be placed on a very small fabric, so that refusals can be judged.

It shares no search code with `tasuki.place`. Every set of segments is packed exactly into every switch, and
an integer programme then goes through every choice of hosts, owners, turns and paths. It knows stages, links,
copies, `max_hops`, register writes, pinned switches and the rules for replacing copies in turn. It takes
route entries to be plentiful, and a switch to be loaded once in a transition.
"""

from collections import defaultdict
from dataclasses import replace
from functools import cache
from itertools import chain as concatenate
from itertools import combinations, pairwise, product

from ortools.linear_solver import pywraplp

from tasuki.fabric import Needs, pack, sum_stage_use
from tasuki.place import Occupancy, each_copy
from tasuki.place.routes import TrafficMatrix, writes_mbps

WRITES = "writes"


def can_be_placed(fabric, chains, occupancy=None, *, serving=None, absent=frozenset()):
    """Whether the chains fit together beside `occupancy`, with no copy or path on an `absent` switch.

    `serving` is the placed version that the only chain is to take over from.
    """
    model = _Model(fabric, occupancy or Occupancy(), serving, absent)
    for chain in chains:
        model.add_chain(chain)
    return model.is_feasible()


def can_be_carried(fabric, placed, absent):
    """Whether all traffic has paths with room, on the copies as they are placed, without `absent`."""
    model = _Model(fabric, Occupancy(), None, absent)
    for chain, placement in placed:
        may_run = []
        for segment, copies in zip(chain.segments, placement.copies, strict=True):
            hosts = {copy.switch for copy in copies}
            runs = {switch: model.choice() for switch in model.switches}
            model.require(model.total(runs[switch] for switch in runs.keys() - hosts) == 0)
            if segment.registers:
                model.require(model.total(runs.values()) == 1)
            may_run.append(runs)
        for port in {demand.from_port for demand in chain.service.demand}:
            model.add_port(chain, port, may_run)
    return model.is_feasible()


def _subsets(items):
    return concatenate.from_iterable(combinations(items, size) for size in range(len(items) + 1))


@cache
def _packs(all_needs, model, used):
    """Whether these segments fit one switch together, in any layout."""
    tables, arrays = [], []
    for number, needs in enumerate(all_needs):
        first = len(tables)
        for table in needs.tables:
            after = tuple((first + earlier, gap) for earlier, gap in table.after)
            tables.append(replace(table, name=f"{number}/{table.name}", after=after))
        arrays += [replace(array, name=f"{number}/{array.name}") for array in needs.arrays]
    return pack(Needs(tuple(tables), tuple(arrays)), model, used, thorough=True) is not None


def _mbps(chain, demand):
    return demand.pps * (demand.packet_bytes + chain.metadata_bytes) * 8e-6


class _Model:
    def __init__(self, fabric, occupancy, serving, absent):
        self.solver = pywraplp.Solver.CreateSolver("SCIP")
        self.fabric, self.occupancy, self.serving = fabric, occupancy, serving
        self.switches = [name for name in fabric.switches if name not in absent]
        self.links = [link for link in fabric.capacity_mbps if absent.isdisjoint(link)]
        self.resident = {(segment.id, copy.switch): (segment, copy) for segment, copy in each_copy(serving)}
        self.early = {switch: self.choice() for switch in self.switches}
        self.late = {switch: self.choice() for switch in self.switches}
        self.new_copies = defaultdict(list)
        self.segment_ids = set()
        self.load = defaultdict(lambda: defaultdict(list))

    def choice(self):
        return self.solver.BoolVar("")

    def amount(self):
        return self.solver.NumVar(0, self.solver.infinity(), "")

    def require(self, condition):
        self.solver.Add(condition)

    def total(self, terms):
        return self.solver.Sum(list(terms))

    def is_feasible(self):
        self.limit_stages()
        self.limit_links()
        status = self.solver.Solve()
        assert status in (self.solver.OPTIMAL, self.solver.INFEASIBLE), f"the solver gave status {status}"
        return status == self.solver.OPTIMAL

    def add_chain(self, chain):
        may_run = [self.add_segment(chain, segment) for segment in chain.segments]
        for port in {demand.from_port for demand in chain.service.demand}:
            self.add_port(chain, port, may_run)

    def add_segment(self, chain, segment):
        """Returns for each switch the choice of whether primary paths may run the segment there."""
        self.segment_ids.add(segment.id)
        holds = {switch: self.choice() for switch in self.switches}
        owns = {switch: self.choice() for switch in self.switches}
        safety = []
        for switch in self.switches:
            # A copy that is ready at the flip counts once, or twice if its switch is never out after that.
            safety.append(self.amount())
            self.require(safety[-1] <= 2 * holds[switch])
            self.require(owns[switch] <= holds[switch])
            if (segment.id, switch) in self.resident:
                self.require(safety[-1] <= 2 - self.late[switch])
                continue
            self.new_copies[switch].append((segment, holds[switch]))
            self.require(holds[switch] <= self.early[switch] + self.late[switch])
            self.require(safety[-1] <= 2 * self.early[switch])
            self.require(owns[switch] <= self.early[switch])
        self.require(self.total(holds.values()) >= chain.service.copies)
        self.require(self.total(safety) >= 2)
        if not segment.registers:
            return holds
        self.require(self.total(owns.values()) == 1)
        if chain.service.copies > 1:
            self.add_writes(chain, segment, holds, owns)
        return owns

    def add_writes(self, chain, segment, holds, owns):
        """The writes take one path from the owner to another copy."""
        mbps = writes_mbps(segment, TrafficMatrix(chain))
        takes = {link: self.choice() for link in self.links}
        for switch in self.switches:
            is_standby = self.choice()
            self.require(is_standby + owns[switch] <= holds[switch])
            leaving = self.total(taken for link, taken in takes.items() if link[0] == switch)
            arriving = self.total(taken for link, taken in takes.items() if link[1] == switch)
            self.require(leaving - arriving == owns[switch] - is_standby)
        for link, taken in takes.items():
            self.load[link][chain.name, WRITES].append(mbps * taken)

    def add_port(self, chain, port, may_run):
        """The port's traffic is a flow through states: a switch, the segments done, and the visits made."""
        uplinks = {p.port: self.fabric.endpoints[p.endpoint].switches for p in chain.service.ports}
        demands = [demand for demand in chain.service.demand if demand.from_port == port]
        sent_mbps = sum(_mbps(chain, demand) for demand in demands)
        steps, visits = self.steps(chain)
        balance = defaultdict(list)
        running = defaultdict(list)

        def arrive(switch, done, visit):
            """Returns the share that arrives so, which may pass on or run the next segment."""
            passes, runs = self.amount(), self.amount()
            balance[switch, done, visit].append(passes)
            balance[switch, done + 1, visit].append(runs)
            running[done, switch].append(runs)
            return passes + runs

        first_switches = [switch for switch in uplinks[port] if switch in self.switches]
        self.require(self.total(arrive(switch, 0, visits[0]) for switch in first_switches) == 1)
        for (start, end), done, (visit, following) in product(self.links, range(len(may_run)), steps):
            share = arrive(end, done, following)
            balance[start, done, visit].append(-share)
            self.load[start, end][chain.name, port].append(sent_mbps * share)
        for (done, switch), shares in running.items():
            self.require(self.total(shares) <= may_run[done][switch])
        finished = {}
        for (switch, done, visit), terms in balance.items():
            if done < len(may_run):
                self.require(self.total(terms) == 0)
            else:
                finished[switch, visit] = self.total(terms)
        for demand in demands:
            self.add_tails(chain, demand, finished, uplinks[demand.to_port])

    def add_tails(self, chain, demand, finished, last_switches):
        steps, visits = self.steps(chain)
        balance = defaultdict(list, {state: [share] for state, share in finished.items()})
        for (start, end), (visit, following) in product(self.links, steps):
            share = self.amount()
            balance[start, visit].append(-share)
            balance[end, following].append(share)
            self.load[start, end][chain.name, demand.from_port].append(_mbps(chain, demand) * share)
        for switch, visit in product(self.switches, visits):
            left = self.total(balance[switch, visit])
            self.require(left >= 0 if switch in last_switches else left == 0)

    def steps(self, chain):
        """Returns each pair of a visit and the next, and all visits. With no limit they are not counted."""
        if chain.service.max_hops is None:
            return [(0, 0)], [0]
        visits = list(range(1, chain.service.max_hops + 1))
        return list(pairwise(visits)), visits

    def limit_stages(self):
        safety = defaultdict(list)
        for switch in self.switches:
            model = self.fabric.switches[switch].model
            is_open = bool(model.stages) and switch not in self.occupancy.pinned
            self.require(self.early[switch] + self.late[switch] <= int(is_open))
            staying = [self.occupancy.stages.get(switch, ())]
            retiring = []
            for (segment_id, host), (segment, copy) in self.resident.items():
                if host != switch:
                    continue
                evicted = self.choice()
                # It counts twice if its switch is not loaded before the flip, or else once if it stays.
                safety[segment_id].append(counts := self.amount())
                self.require(counts <= 2 - self.early[switch])
                self.require(counts <= 4 - 2 * self.early[switch] - 2 * evicted)
                if segment_id in self.segment_ids:
                    staying.append(copy.use(segment))
                else:
                    retiring.append((copy.use(segment), evicted))
            for new, kept in product(_subsets(self.new_copies[switch]), _subsets(retiring)):
                used = sum_stage_use([*staying, *(use for use, _ in kept)])
                if new and is_open and not _packs(tuple(segment.needs for segment, _ in new), model, used):
                    chosen = [holds for _, holds in new] + [1 - evicted for _, evicted in kept]
                    self.require(self.total(chosen) <= len(chosen) - 1)
        for segment_id, host in self.resident:
            if host not in self.switches:
                safety[segment_id].append(2)
        for counts in safety.values():
            self.require(self.total(counts) >= 2)

    def limit_links(self):
        """Ports flip in any order, so each is charged the larger of its old load and its new."""
        before = self.serving_load()
        for link in self.links:
            charges = []
            for sender in self.load[link].keys() | before[link].keys():
                charges.append(self.amount())
                self.require(charges[-1] >= before[link][sender])
                self.require(charges[-1] >= self.total(self.load[link][sender]))
            free_mbps = self.fabric.capacity_mbps[link] - self.occupancy.load.get(link, 0.0)
            self.require(self.total(charges) <= max(free_mbps, sum(before[link].values())) + 1e-9)

    def serving_load(self):
        load = defaultdict(lambda: defaultdict(float))
        if self.serving is None:
            return load
        chain, placement = self.serving
        for route, demand in product(placement.routes, chain.service.demand):
            if (route.from_port, route.to_port) == (demand.from_port, demand.to_port):
                for link in pairwise(route.path):
                    load[link][chain.name, route.from_port] += route.share * _mbps(chain, demand)
        for link, mbps in placement.load.items():
            load[link][chain.name, WRITES] = max(0.0, mbps - sum(load[link].values()))
        return load
