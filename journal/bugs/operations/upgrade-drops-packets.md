# An upgrade dropped packets that had a path

**Seen.** With no fault, a flow between racks of two switches lost 30 to 138 packets of about 2,000, most of them uncounted.
A rack's only switch was taken out with no operator's leave. Up to 38 packets that had arrived were counted as
`switch_failure`.

**Cause.** An endpoint's VXLAN sockets died with its process. The planner gave itself leave to drop for a rack's only switch.
An endpoint's orderly last report was treated as that of one that had crashed.

**Fix.** An endpoint stops reading, sends on what it has, and leaves its sockets with the supervisor
(`wire/socket_keeper.py`). Its successor takes them, with their steering and their filter for senders, and holds what it
reads until its routes come. A rack's only switch blocks the upgrade until the operator allows drops. A last report says that
it is one, and is taken as exact.

**Test.** `tests/live/test_upgrade.py`, which now allows no loss and no counted drop, and
`test_what_hosts_send_between_two_processes…` in `tests/emulator/node/test_hosts.py`.

**Cost.** A fabric with single-homed racks needs the operator for an upgrade. An endpoint's restart takes 80 ms longer.

**Found by.** The independent review of the promises in 0.3.0.
