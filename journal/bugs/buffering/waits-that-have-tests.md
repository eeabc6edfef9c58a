# Open: flows, edits and writes that wait for longer than they should

Each has a test that is expected to fail, most of them in `tests/rollout/test_open_waits.py`. None loses a write or gives a wrong answer.

| wait | cause | why it stays |
|---|---|---|
| A flip's new owner and its arbiter are silent. | They are two of the new generation's three members. Behind a partition they could have the cells and the vote, and be running packets. | The old holders could go on only if they knew that they had not told the new owner of their closing. They tell it at once, and silence does not say whether that arrived. A majority of both generations at once would do, which is another protocol. |
| With no leader, several links of one switch are cut. | A hop has one backup, and a source takes no other way while a hop has earlier packets. An owner keeps its register while it reaches its standby or its arbiter, whether or not it can deliver. | [To take other ways loses packets](../../decisions/late-beside-one-failure.md). |
| A backup is too slow for its backlog. | Generations take a register in turn, so the repair's routes wait for the last packet on the old ones. | Anything sooner drops that queue as `overtaken`. |
| A register's writes share a link with its deployment's queue. | They keep their place in that queue, so all packets wait for it at the gate. | [To let them pass](../../decisions/late-beside-one-failure.md) helped one case and harmed another. |
| Only the control plane loses a host and a rack. | The host may still run that rack's packets, so the leader lays no routes without them, and the write cannot reach the host. | An answer would say that packets meet the write. |
| Spare copies never load, as in `--registers` seed 8201429 at 080224d3. | While flows had no path, a move flipped without its spares. Another tenant then took the old spares' room. Each new spare's switch runs the last copy of another segment. | Only a drop, or room elsewhere, could free either switch. |
| No controller hears a rack, so its deliveries are counted late. | A node reports only to a domain controller. | Not tried. Reports that travel over the fabric's links would be another protocol. |
| Writes wait behind one that no switch can apply. | A deployment's writes are applied in turn, and a stored one is never taken back. | Not tried. No write is known to do that. |
| An edit comes during a move for shorter routes. | It starts from the placement that the move is loading. | Not tried. |
| The quick switches are full. | The placer replaces copies in turns [only where nothing else fits](../../decisions/an-edit-inside-the-outage.md#slow-switches). | Not tried. |
