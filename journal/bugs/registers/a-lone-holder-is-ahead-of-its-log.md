# Open: a holder with one copy is ahead of its log

**Seen.** With `copies: 1`, killing the owner loses the packets' writes since its last tick, up to 50 ms. `register_losses` rises, even if nothing was lost. Controllers' writes are kept.

**Cause.** Such a holder has no gate and is never offloaded. Its packets leave from the native thread, and Python logs their writes at the next tick.

**Fix.** None was built, and one is possible.

- To log at the end of each batch must search the register's marks for changes, at 0.05 ns a cell by the figure in `datapath/fast_path.py`. That is 3 µs a batch for 65,536 cells, and 0.4 ms for 8 million. It also needs the native holder's stamps.
- A gate in Python that opens once the export is logged would take every such packet off the native thread.
- The likely design is to offload a lone holder as any other, with the log as its follower: `export` appends to the ring, and lets the lot out at once. That keeps the pacing that bounds the search. Packets would wait 0.5 ms or more for it.

**Test.** `test_a_holder_with_no_standby_has_every_shown_write_after_a_crash` is expected to fail.
