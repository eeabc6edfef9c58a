# A packet-out header went unbounded into the state and to endpoints

**Seen.** Found by a check of the clients' interfaces. A P4Info listed one field of `packet_out` a million times.

**Cause.** The limit of 256 fields counted distinct ids. But each listing, with its name, is stored with a build and sent with its routes.

**Fix.** Each listing counts. Only the header that is used is stored, and a name of over 63 characters by its digest.

**Test.** `test_a_p4info_cannot_multiply_the_leaders_work` and `test_little_is_stored_of_a_packet_outs_header_however_it_is_described` in `tests/p4runtime/test_p4info.py`.

**Cost.** None.
