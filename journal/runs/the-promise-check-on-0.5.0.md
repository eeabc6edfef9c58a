# The promise check on 0.5.0

Every run is listed, each at a fresh seed, on `examples` at 2,000 packets a second. The machine's load was 60 to 270. `--machines` runs had `--minutes 6`, unless they name phases.
"registers" is `benchmarks.registers --spines 2`. No run lost an acknowledgement or a write, or mixed a packet.

## After the last fixes: 2a471ea2

| options | cores | seed | packets | broken |
|---|---|---|---|---|
| none | 7 | 261420 | 2,431,709 | P49: 9 packets, in the upgrade. Copies took 30.8 s. |
| `--machines` | 7 | 93160 | 1,071,225 | P39: 4 packets, 0.6 s after a healing. P41: 1.6 s. P44: 15.9 s. P66: 15.7 s. P110: 31 ms. P72 and P147: 14 packet-ins and 14 digests. |
| `--machines --large` | 7 | 231102 | 1,197,120 | P41: 3.0 s. P44: 15.4 s. P66: 6.1 s. |
| `--large --phases switches together paused-leader --minutes 4` | 4 | 99190 | 602,679 | P39: 5 packets after one failure, and 455 after several. Copies took 30.8 s, and traffic 204 ms. |
| registers, 60 faults | 3 | 878385 | 135,990 | P39: 50 packets. |

## Before them

| code | options | cores | seed | broken |
|---|---|---|---|---|
| 420b0626 | none | 4 | 871317 | P39: 30 packets, each probably over 1 s on its way at a kill. P41: 13.9 s. P49: 511 packets. P66: 6.8 s. P90, by its old bound. Copies took 35 s. |
| 420b0626 | `--machines` | 3 | 738774 | P41: 5.1 s. P42: a deleted deployment's last counts were stale. P44: 19.9 s. P66: 17.6 s. P90, by its old bound. Five edits were refused beside a silent machine. |
| 420b0626 | `--large --phases together paused-leader` | 3 | 87638 | Copies took 35 s. |
| 420b0626 | `--large --machines --phases cuts lost` | 3 | 119765 | P41: 2.0 s. P44: 17.2 s. P66: 9.6 s. P129: a version waited 74 s for a drain, beside a lost machine. |
| 080224d3 | `--machines` | 4 | 933922 | P39: 47 packets. P41: 1.7 s. P44: 18.1 s, and no counts for 6.7 s. P66: 8.7 s. |
| 02b443fa | none | 7 | 139090 | P41: 13.2 s. P49: 246 packets. A change of the fabric was refused while two switches were dead. Copies took 31 s. |
| 3747431f | `--machines --large` | 7 | 2399 | P39: 36 packets. P41: 2.1 s. P44: over 15 s. P66: 17.7 s. P110: 9 ms. |
| just before 65ade8c7 | `--machines --large --phases cuts given-up` | 7 | 675415 | P41: 2.8 s. P44: 15.9 s. P66: 7.5 s. |
| 65ade8c7 | `--phases operations operations` | 4 | 423177 | P49: over 545 packets. P72: one packet-in was lost, and counted, as its rack restarted. |
| 65ade8c7 | registers, 101 faults | 3 | 584546 | P39: 18 packets, in one-way cuts. |

In seeds 933922 and 93160 the leader logged nothing for 6 and 7 s, with no fault, and was deposed. Both were about six minutes into its term. That is not traced.

## Bounds

P90 said that a successor leads after 0.3 or 3.5 s, which are only the silences before its bid. The design's other waits are two polls of 0.1 s, etcd's election of up to 1 s after a cut,
and up to 5 s for the nodes' reports. Their sums are 5.5 s after a kill, 8.7 s after a pause, and 9.7 s after a cut. A review found that too loose where nothing else is down, since no report is then missing.
So the target `successors_are_prompt` allows only the controllers' grace of 1 s there: 1.5 and 4.7 s. The final runs' worst were 2.0, 3.9 and 2.4 s.

P91's 8 s is when a rebuild begins. Its check is still the target of 30 s. P41 stays as it was, since a switch that a leader has left out needs a leader, and no timer bounds that.

## Changes to the check

It had still allowed one crash to undo 5 s of a register's writes, a digest to expire with no leader, and inexact accounts after a mere cut. It now allows none of those.

Two new rules were wrong at first, and blamed seeds 87638 and 119765. Revisions need only rise, and an edit of a file's rows may take one. A drop cannot be held against `counts_age_s`, since its packet may have been buffered first.
