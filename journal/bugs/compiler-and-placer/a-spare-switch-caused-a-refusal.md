# A spare switch caused a refusal

**How it showed.** A deployment with one copy was refused for want of route entries on a switch that only its bypass crossed.

**Cause.** The placer never went without a bypass.

**Fix.** With one copy, which is promised no backup, it does so as a last resort. With more copies backups are promised.

**Test.** `test_a_switch_that_only_a_bypass_would_cross_causes_no_refusal`.

**Cost.** Such a hop has no backup.

**Found by.** The independent review of rollouts in 0.3.0.
