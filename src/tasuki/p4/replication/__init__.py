"""Multicast, clones, resubmission and recirculation, rewritten as ordinary tables and headers.

The loader does this to every program that uses them, so nothing after it knows those primitives. A switch
needs only two rules, which `tasuki.p4.program` states:

- A table that *fans out* runs every action of the row that was hit, each on a copy of the packet. A multicast
  group or a clone session is one such row, and so is stored, written and versioned like any other entry.
- A packet that leaves with an *envelope* in front needs another pass, and comes in again by `PASS_PORT`.

```
requests     the metadata in which an action asks for a copy or a pass
groups       the tables that fan out, and their rows
unused       those tables for a program that has no use for them
envelopes    what a packet takes along to its next pass
frames       how to get back the frame that came, so that it can be parsed again
stash        where an egress clone leaves that instead, if it is too much
rewriting    what simple_switch does at the end of each pipeline, as nodes of that pipeline
```
"""
