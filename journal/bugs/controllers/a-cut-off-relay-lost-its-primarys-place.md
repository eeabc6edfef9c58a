# A relay that was cut off lost its primary's place

**Seen.** By reading, during work on [the fix for a silent store](a-silent-store-let-a-newcomer-be-the-primary.md). A relay that the network cuts off
closes its connection, and opens another. A newcomer with a lower id that bid in between became the primary.

**Cause.** The leader took the end of a connection for a controller that had left, unless it had stalled itself.

**Fix.** A relay whose controller has left ends its streams, and closes its connection only once a later call has been answered, or after 1 s. A relay's stream that ends
with its connection is awaited for 35 s. The other way round cannot work, since a relay that is cut off can say nothing.

Also, a probe that the store holds up now counts as a stall only with a known token, and for the deployment that its name means to that caller.
A stranger could name any, and a tenant's name without its prefix matched none.

**Test.** `test_a_primary_keeps_its_place_while_its_relay_is_cut_off` in `tests/p4runtime/test_leader_changes.py`, and
`test_a_leader_can_tell_a_controller_that_has_left_from_a_relay_that_is_lost` in `tests/wire/test_relay.py`.

**Cost.** After a `tasuki connect` has been killed outright, or one of 0.3.0 has ended, a controller with a lower id waits up to 35 s to be the primary. One with the same id or a higher one does not.
