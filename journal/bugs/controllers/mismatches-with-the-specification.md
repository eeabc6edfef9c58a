# Mismatches with the specification

**Seen.** Found by a model that wrote none of the code. It read the server against the specification section by section, and tried each doubt.

**Fixed.** `VERIFY` refused a config that `VERIFY_AND_COMMIT` takes, since it was judged as an edit that keeps registers. `COMMIT` took any held version for a saved config. Counts were carried over only from the latest save. A `DELETE` checked a group's replicas. One batch could mix one-shot groups and members, since each update was held only against the entries before the batch. Smaller ones: `max_member_weight`, a `max_size` that cannot be had, a one-shot group that names the selector's own mode, an indirect table's default action, empty `const entries`, rates of -1, and three statuses.

**Open, and not tried.** Those in [the known issues](../../../docs/known-issues.md#something-is-refused-or-left-out).

**Test.** `tests/p4runtime/test_specification.py`.
