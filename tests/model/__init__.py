"""Models of the protocols for registers, small enough to be searched.

docs/design/forwarding.md gives the ideas.

| file | job |
|---|---|
| `state.py` | what the nodes of a model of terms hold and say |
| `terms.py` | the rules by which they do so, and the faults that can be planted in those |
| `promises.py` | what must hold in every state |
| `marks.py` | the order of packets, a model of its own |
| `switchover.py` | how an owner leaves for a planned outage and returns, with its gate and its stream |
| `rideout/` | how flows leave a switch for a planned outage |
| `search.py` | visits every state, or walks at random where there are too many |

The tests run the small cases. `python -m tests.model --help` runs any other.

Not modelled: relays and routes, packets that wait before a register, changes of cells (each message has them
whole), cells in the store, and copies and further passes of a packet. The simulator covers all of them.
"""
