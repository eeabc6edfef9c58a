# A standby that stood in for a frozen owner lacked its latest writes

**Seen.** A register counted about 800 packets a second, and its owner was stopped for 1.5 or 4 s. In five of six pauses, 17 to 35 numbers came twice, although
nothing had crashed. The simulator had shown it first, during work on the fix for [pauses](pause-erases-registers.md).

**Cause.** An owner sent its writes every 50 ms, and packets did not wait for that.

**Fix.** In each round the datapath sends the cells that have changed, and only then the packets (`emulator/datapath/exports.py`). What a frozen switch has
sent is in its neighbour's socket, so that needs no acknowledgement. These *early writes* add to the others, and their stamps lie in between, so the protocol's
rules are as they were. In eight such pauses no number came twice.

| option | why it lost |
|---|---|
| No standby stands in for a silent owner | A machine without power is silent too, and its flows would stop. |
| Python sends the writes, and then the packets | Every batch would pass through Python, on both holders. |
| Packets wait for an acknowledgement | That adds a round trip, and [does not help in a partition](a-cut-off-standby-lacks-writes.md). |
| Reserve links for a message with each packet | Deployments that fit today would be refused. |

**Since then.** Early writes did not help in a partition, and were [replaced by receipts](an-owner-ran-on-before-it-noticed-a-cut.md) after all.

**Test.** `test_a_standby_that_takes_over_from_an_owner_frozen_between_two_ticks…` in `tests/emulator/node/test_traffic.py`.

**Cost.** A message for each batch that writes. In one run each of `examples`, on a busy machine, the switches took 0.22 cores for 0.15 at 3,000 packets a second, and 0.67 for 0.65
at 400,000. It was not measured on `kestrel`.
