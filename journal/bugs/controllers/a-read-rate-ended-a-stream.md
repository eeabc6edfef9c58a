# A tenant's own reads could end its stream

**How it showed.** By reading the code. It was not seen on a cluster.

**Cause.** The watchers of digests and idle rows read entries at the tenant's rate. Over that rate they waited, and then got an error
that ends the stream.

**Fix.** They keep their own pace, and are not charged.

**Test.** `tests/control/test_submitting.py`, `test_a_streams_watchers_read_on_while_the_tenant_is_over_its_read_rate`.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
