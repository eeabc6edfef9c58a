"""Runs segments fast: Python compiles them to bytecode, and the bytecode to machine code.

A small native interpreter, the *machine*, executes the bytecode wherever machine code is not available. The
tests fuzz both against their Python twin `tasuki.p4.Interpreter`, and the loop that feeds them against
`tasuki.forwarding.packets.PacketLoop`.

```
segment                  what a switch holds: start here
codegen, bytecode        a program into instructions
jit                      instructions into machine code
tables, keys, memory     entries and counters, as words that the machine reads
cells, buckets           registers and meters, and what an edit does to them
planes                   a well-filled register's cells, packed for another switch
replica, direct          writes to those entries, and each row's counts
digests                  what a segment has to tell the tenant's controller
loop, datagrams          batches of packets, past the machine and through sockets
native                   the C behind them
```
"""

from tasuki.emulator.engine._native import Datapath as NativeDatapath
from tasuki.emulator.engine._native import (
    append_to_ring,
    count_ticks,
    fingerprint,
    give_ring_a_witness,
    make_packets,
    note_progress,
    read_ring,
    record_checksum,
    sift_packets,
    take_from_ring,
    touch_ring,
    weigh_by_cpu_use,
)
from tasuki.emulator.engine.cells import Cells
from tasuki.emulator.engine.datagrams import (
    connected_socket,
    listening_socket,
    overflow_count,
    receive_datagrams,
    send_datagrams,
    spread_datagrams,
)
from tasuki.emulator.engine.jit.translate import translate
from tasuki.emulator.engine.loop import NativeLoop, set_clock_origin
from tasuki.emulator.engine.replica import Bank, Replica
from tasuki.emulator.engine.segment import (
    BankImage,
    Compiler,
    Result,
    Runner,
    RunningSegment,
    Segment,
    SegmentImage,
    image_of_bank,
)

__all__ = [
    "Bank",
    "BankImage",
    "Cells",
    "Compiler",
    "NativeDatapath",
    "NativeLoop",
    "Replica",
    "Result",
    "Runner",
    "RunningSegment",
    "Segment",
    "SegmentImage",
    "append_to_ring",
    "connected_socket",
    "count_ticks",
    "fingerprint",
    "give_ring_a_witness",
    "image_of_bank",
    "listening_socket",
    "make_packets",
    "note_progress",
    "overflow_count",
    "read_ring",
    "receive_datagrams",
    "record_checksum",
    "send_datagrams",
    "set_clock_origin",
    "sift_packets",
    "spread_datagrams",
    "take_from_ring",
    "touch_ring",
    "translate",
    "weigh_by_cpu_use",
]
