# Open: headers that only some packets gain have no room reserved

**Seen.** If they overload a link, the deployment's own packets are shed as `fabric_overload`.

**Cause.** Links keep room only for the headers that every packet gains.

**Fix.** To reserve the greatest growth [lost](added-headers-were-not-reserved.md): it could refuse demands that fit.

**Test.** `test_an_overload_by_headers_that_only_some_entries_add_is_refused` in `tests/place/test_growth.py` is expected to fail.

**Found by.** The independent review of the packet engine in 0.3.0.
