# An etcd member whose database was cut short could send no snapshot

**Seen.** 11 KB were cut off one member's database. It ran, and nothing noticed. Later another member had to start afresh, and never caught
up.

**Cause.** The pages that were cut off were unused, so the keys were right. But a snapshot is the whole file, up to the length in its
header.

**Fix.** Before a member starts, a file that is shorter than its header says is given that length again, if all pages in use are there. To
start it afresh lost: that needs both others, and one may be waiting for this very snapshot.

**Test.** `test_a_member_whose_database_lost_its_unused_end_has_all_of_it_to_send` in `tests/cluster/test_store_members.py`.

**Cost.** A cut within the last page that is in use now looks like zeroed bytes, and is left to the audit.

**Found by.** A check of the operator's tools.
