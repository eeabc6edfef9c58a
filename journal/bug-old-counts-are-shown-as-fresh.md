# Old counts are shown as fresh

**How it showed.** A leader that has heard no controller for 15 s answers with the counts that it has, and nothing in the answer
says how old they are.

**Cause.** `Freshness` gives up after `longest_catch_up_s`, so that there is some status.

**Open.** Not tried. The answer needs a field for the age of its counts.

**Test.** `tests/rollout/test_open_failures.py`.

**Found by.** A developer, from the reviews' leads or while mending their finds.
