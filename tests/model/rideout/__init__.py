"""A model of riding out an outage: flows leave a switch for their backups, and return, in one generation.

The protocol is modelled and not built. journal/decisions/riding-out-an-outage.md describes it.

| file | job |
|---|---|
| `state.py` | what a node holds and says, and the faults that can be planted |
| `node.py` | the rules of one node |
| `world.py` | links, the leader, failures, and what must hold in every state |
| `members.py` | what a register's member must keep through an outage |

The tests run the small cases. `python -m tests.model.rideout --help` runs any other.
"""
