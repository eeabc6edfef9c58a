"""A child gives back the pages that it only passed through, and keeps all that it changed."""

import json
import os
import subprocess
import sys

import pytest

from tasuki.system import shared_heap

PARENT = """
import json, os, sys, weakref
from tasuki.system import shared_heap

class Row:
    def __init__(self, number):
        self.number = number

    def doubled(self):
        return 2 * self.number

def counting():
    total = 0
    while True:
        total += yield total

def own_mb():
    rows = open("/proc/self/smaps_rollup").read().split()
    return int(rows[rows.index("Private_Dirty:") + 1]) / 1024

rows = [Row(number) for number in range(100_000)]
buffers = [bytearray(size) for size in range(1, 6000, 37)]
shared_heap.seal()
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@pytest.fixture
def in_a_child(tmp_path):
    def run(code: str):
        (tmp_path / "parent.py").write_text(PARENT + code)
        command = [sys.executable, "-P", shared_heap.__file__, "parent"]
        finding = os.environ | {"PYTHONPATH": str(tmp_path)}
        return json.loads(subprocess.run(command, env=finding, stdout=subprocess.PIPE, check=True).stdout)

    return run


def test_objects_that_were_only_used_cost_a_child_nothing_afterwards(in_a_child):
    before_mb, used_mb, after_mb = in_a_child("""
before_mb = own_mb()
sum(row.doubled() for row in rows)
used_mb = own_mb()
shared_heap.share_again()
print(json.dumps([before_mb, used_mb, own_mb()]))
""")
    assert used_mb - before_mb > 5
    assert after_mb - before_mb < 1


def test_what_a_child_has_changed_stays_changed(in_a_child):
    changed, lengths, ends = in_a_child("""
for row in rows[::9973]:
    row.number = -1
Row.doubled = lambda self: 3 * self.number
for buffer in buffers[::2]:
    buffer[-1] = 7
for buffer in buffers[::3]:
    buffer += b"\\x09"
shared_heap.share_again()
changed = [at for at, row in enumerate(rows) if row.doubled() != 3 * at]
print(json.dumps([changed, [len(each) for each in buffers], [each[-1] for each in buffers]]))
""")
    sizes = list(enumerate(range(1, 6000, 37)))
    assert changed == list(range(0, 100_000, 9973))
    assert lengths == [size + (at % 3 == 0) for at, size in sizes]
    assert ends == [9 if at % 3 == 0 else 7 if at % 2 == 0 else 0 for at, _ in sizes]


def test_an_object_outlives_the_references_that_its_page_has_forgotten(in_a_child):
    assert in_a_child("""
first = weakref.ref(rows[0])
held = [rows[50_000]] * 1000 + [rows[0]] * 1000
shared_heap.share_again()
del held
print(json.dumps([first().number, rows[50_000].number]))
""") == [0, 50_000]


def test_functions_go_on_rightly_whenever_their_specialised_code_is_dropped(in_a_child):
    """Threads are stopped amid their instructions, and a generator between two."""
    totals = in_a_child("""
import threading
sys.setswitchinterval(1e-5)
totals = []

def add_up():
    counter = counting()
    total = next(counter)
    for row in rows:
        total = counter.send(row.doubled())
    totals.append(total)

threads = [threading.Thread(target=add_up) for _ in range(3)]
for thread in threads:
    thread.start()
while any(thread.is_alive() for thread in threads):
    shared_heap.share_again()
print(json.dumps(totals))
""")
    assert totals == [2 * sum(range(100_000))] * 3


def test_a_process_without_the_heap_has_nothing_to_seal_or_share():
    code = "from tasuki.system.shared_heap import *; seal(); print(share_again())"
    assert subprocess.run([sys.executable, "-c", code], stdout=subprocess.PIPE, check=True).stdout == b"0\n"
