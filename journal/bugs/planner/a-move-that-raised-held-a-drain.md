# A move that raised an error held its drain for ever

**How it showed.** It was suspected from the code, and a test in which every placement fails then showed the drain
`draining` for good.

**Cause.** Only a refusal marked a deployment as stuck, and a drain waits for every deployment that is not.

**Fix.** An error marks it too: at once, or after 30 s if it is one that may pass, such as a worker's death. The move is
tried again every 5 s.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** None that was measured.

**Found by.** Following the reviews' leads, or mending their finds.
