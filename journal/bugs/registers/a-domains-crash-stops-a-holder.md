# One domain's crash stops a holder in another

> **Mended in 0.5.0** by [terms and an arbiter](../../decisions/terms-and-an-arbiter.md), given three domains. With two, `single_failure` names the one that has two voters.

**Seen.** A check of [the fix that lets one holder run](both-holders-ran-in-a-partition.md) crashed one of three machines, with no leader. Two deployments whose flows never touched
that machine were stuck until the leader was back.

**Cause.** The two routes between owner and standby were kept apart by switch only, and a holder went on only if both were whole up to the other's own links. A machine that had both relays,
or a relay and the standby, broke them short of that.

**What was mended.** The witness is laid so that the routes cross a third domain, and not the same one. Each holder then needs them whole only up to the other's domain. Both need the relay in the third,
so at most one runs (`place/routes/registers.py`). `tests/rollout/test_domains.py` crashes each domain, and cuts each off.

**Cost.** The witness's route may be two hops longer. And a holder now goes on when the other's whole domain is cut off, since that looks like its crash. If the leader is in that domain
and cannot reach the one that runs, [both run](a-cut-off-standby-lacks-writes.md).

**What is left.** Where the routes cross no third domain, or both must cross the same, each holder still needs every relay, or those of that domain. With two domains, each sees the same
in the other's crash as in a partition, so they cannot both go on.

| option | why it lost |
|---|---|
| With two domains, the owner's always goes on | In a partition with the leader on the other side, both would run, and writes would be lost. A wait for the leader loses nothing. |

**Test.** `test_an_owner_outlasts_the_crash_of_the_only_other_domain_with_no_leader` in `tests/rollout/test_domains.py` is expected to fail.
