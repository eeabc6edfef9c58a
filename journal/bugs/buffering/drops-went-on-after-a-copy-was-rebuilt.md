# Drops went on after a lost copy was rebuilt

**How it showed.** With every copy lost, packets were dropped until routes to the new one were live, up to 5 s after it was
loaded.

**Cause.** Stranded packets were buffered for a switch that was being loaded again, and not for another that got the copy.

**Fix.** They are buffered for either.

**Test.** `test_packets_are_kept_from_the_moment_that_a_rebuilt_copy_is_loaded` in `tests/rollout/test_dead_links.py`.

**Cost.** One more generation.

**Found by.** Following the reviews' leads, or mending their finds.
