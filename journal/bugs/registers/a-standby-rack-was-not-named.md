# A standby's rack was not named as a single failure

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** All spines shared a domain, so a rack was the standby. With that rack and the leader paused, flows between two other racks waited for all 25 s. With a leader they waited 2.3 to 2.7 s.
No packet was lost. `single_failure` did not name the rack.

**Cause.** Only machines, domains and switches were tried as failures.

**Fix.** The warning has `rack NAME` for a rack that is a standby, if the deployment has another rack.

**Test.** `tests/rollout/test_two_copies.py`.

**Cost.** The wait stays. It is the price of showing no write that only one domain has.
