"""The check of registers passes a made-up record of a faultless cluster, and finds each lie planted in it."""

import itertools
from collections import Counter, defaultdict

import numpy as np
import pytest

from benchmarks.registers import doctor, hosts
from benchmarks.registers.tenants import FLOWS, REGISTERS, TENANTS, port_of
from benchmarks.registers.verdicts import CHECKS, Evidence


def arrivals(serial, tenant, flow, cells):
    """Run one packet through its tenant's program, on `cells`."""

    def count(register, cell):
        key = (tenant.name, register, cell if register.endswith("_own") else 0)
        cells[key] += 1
        return cells[key]

    got, target = np.zeros(tenant.fan_out, hosts.RECEIVED), FLOWS[flow][1]
    copies = np.arange(tenant.fan_out)
    for number, register in itertools.product(range(tenant.passes), tenant.registers):
        made = copies if register == "leaving_own" else [0]
        counts = [count(register, 4 * flow + 2 * number + copy) for copy in made]
        got["counts"][:, tenant.passes - 1 - number, REGISTERS.index(register)] = counts
    fields = {"at": serial / 100 + 0.005, "length": hosts.DATAGRAM_BYTES, "ethernet": hosts.ethernet(flow)}
    fields |= {"serial": serial, "flow": flow, "target": target, "passes": tenant.passes - 1, "copy": copies}
    fields |= {"vni_shifted": tenant.first_vni + port_of(target, copies) << 8, "early": 1, "late": 1}
    for field, value in (fields | {"tail": hosts.TAIL}).items():
        got[field] = value
    return got


def faultless_record():
    flows, cells = list(itertools.product(range(len(TENANTS)), range(len(FLOWS)))) * 5, Counter()
    sent = np.array([(serial / 100, *flow) for serial, flow in enumerate(flows)], hosts.SENT)
    received = [arrivals(serial, TENANTS[tenant], flow, cells) for serial, (tenant, flow) in enumerate(flows)]
    rows = {tenant.name: {"register_losses": 0} for tenant in TENANTS}
    notes = defaultdict(list, setup=[{"at": 0}])
    notes["round"].append({"began": -5, "mended": 5, "ended": 6, "unrest": [], "rows": rows})
    notes["counts"].append({"began": 9, "ended": 9, "drops": {name: {} for name in rows}})
    return hosts.Record(notes, sent, np.concatenate(received, dtype=hosts.RECEIVED))


@pytest.mark.parametrize("check", CHECKS)
def test_a_verdict_passes_a_correct_record_and_finds_each_planted_fault(check):
    record = faultless_record()
    assert check(Evidence(record)).breaches == []
    assert set(doctor.found(check, record)) == {True}
