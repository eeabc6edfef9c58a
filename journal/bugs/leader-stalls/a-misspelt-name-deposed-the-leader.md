# A misspelt name deposed the leader

**Seen.** Found by a check of the clients' interfaces. A tenant's table had 1,000 actions with long, repetitive names, and one small write named another.

**Cause.** The error suggests the nearest name. The leader looked for it with `difflib`, whose time is cubic in the length of such names.

**Fix.** Names are compared by their longest common subsequence, in one step for each character, and 32,768 characters at most.

**Test.** `test_suggesting_a_name_takes_time_linear_in_the_length_of_the_known_names` in `tests/p4/test_loading.py`.

**Cost.** Among over a thousand names, the nearest may be missed.
