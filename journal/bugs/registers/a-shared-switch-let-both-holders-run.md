# A switch that both routes crossed let both holders run in a cut

**Seen.** The promise check cut an owner's machine off while another tenant's edit reprogrammed one of the two switches beside it. The owner went on, the leader made the standby
the owner, and all 16 flows got counts twice. With a drain for the edit, 336 to 572 counts were repeated in 3 runs of 3.

**Cause.** Where no two routes shared no switch, each holder went on after any break. With one link left there was not even a witness. But the shared switch was alive, and could have told the owner that it was cut off.

**Fix.** The witness now shares with the writes only the switches that no route can avoid, and the holders get the usual rule. A break at a shared switch is the one exception,
since that switch alone may have died. The same case then repeated no count.

| option | why it lost |
|---|---|
| Drop what a replaced owner has run and still buffers | The leader cannot tell it from packets that had their receipts. And the writes would be lost all the same. |

**Test.** `test_only_one_holder_runs_in_a_cut_although_both_routes_cross_one_switch` in `tests/rollout/test_domains.py`.

**Cost.** A witness's entries where there was none. Such an owner that is cut off drops what waits at its gate, as any other does. With no leader,
[the crash of a whole domain](a-domains-crash-stops-a-holder.md) can stop such a holder too. [What is left](a-cut-off-standby-lacks-writes.md) is a cut at the shared switch itself.
