# Wide digests held up the leader

**Seen.** Found by a check of the controllers' interfaces. With digests of 256 fields, a neighbour's write took up to 4.5 s.

**Cause.** Each list was made in one step, and digests were counted whatever their width.

**Fix.** Lists are made in steps. A digest counts once for each 8 members or 256 bytes, in the pace of fetches and among those that are held
back.

**Test.** `test_a_list_of_wide_digests_is_made_in_steps` in `tests/p4runtime/test_side_by_side.py`. The weights have no test of their own.

**Cost.** Fewer than 2,000 a second come of a digest with 16 members, or 512 bytes, or more.
