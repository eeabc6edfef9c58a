"""A program as a tenant's controller sees it: P4Runtime's messages, and what they mean. No I/O.

```
p4info        reads a P4Info, or derives one from the program
pipeline      a P4Info tied to its program: what each id stands for
renumbering   the ids that an edit has given to other things
tables        table entries, to and from the `entries` package's
profiles      the same for members and groups
replication   the same for multicast groups and clone sessions
arrays        which cells of a counter or a register a message is about
packets       packet-in and packet-out, with their metadata
interfaces    the ports, as gNMI shows them
arbitration   which controller is the primary
values        byte strings, and the errors that the specification gives
```

An invalid message raises a `GRPCError`, with the specification's code.
"""
