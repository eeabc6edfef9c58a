# A tenant's P4Info multiplied the leader's work, and deposed it

**Seen.** Found by a check of tenants' isolation. Three ways each held a neighbour's write for 9 to 44 s: a `packet_in` of 32,768 fields, a
value set with 100,000 fields of no bits, and one digest listed 5,000 times.

**Cause.** A P4Info was held to its program's names and widths, and not to their number. The leader works for each field and each listing.

**Fix.** Each thing may be listed once, a controller's header may have 256 fields, and a value set that is divided into more fields than it
has keys 16,384 in all. Packet-ins are taken apart in steps.

**Test.** `test_a_p4info_cannot_multiply_the_leaders_work` in `tests/p4runtime/test_p4info.py`.

**Cost.** Those limits are new. A deployed version that passes one goes on forwarding, and has no P4Runtime until it is edited.
