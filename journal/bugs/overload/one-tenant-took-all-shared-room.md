# One tenant took all of a switch's holds, a rack's sockets, or a ring

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** Each time another tenant lost packets within its demand.

| what one tenant did | cause | fix |
|---|---|---|
| Five deployments overran their slow program. The other lost 12 to 27%. | Each *deployment* could take four fifths of what was left. So could each port, of the room for packets that await a lease. | `Room` shares by tenant first, and by deployment or port within that. Routes now name their tenant. |
| It had 130 ports at a rack. The other lost 3 to 18%. | The 128 sockets went to whoever came first. | They go to each tenant's first port, then to each one's second, and so on. A socket is emptied before it changes hands. |
| It made 512,000 tiny excess copies a second. The other lost 72%. | They filled a ring with 4 s of the rack's work, and leases waited behind them. Shedding went by credit, and did not see the ring. | A link has no spare capacity while its ring holds over 32,768 packets. |

**Test.** The last in each of `tests/forwarding/test_buffering.py` and `tests/emulator/datapath/test_lane_holds.py`, `test_excess_stays_out_of_a_ring…` in `test_shared_rings.py`, and the test of steering in `tests/emulator/node/test_hosts.py`.

**Cost.** One deployment and one tenant keep the room that they had, so a node's total rises by a quarter: to 200 MB of buffers, and 400 MB of holds. Copies *within* demand can still fill a ring. Several tenants together can still leave another very little.
