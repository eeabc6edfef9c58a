# Digests were lost while a new leader was not yet ready to fetch them

**Seen.** Found by the promise check. A primary whose stream stayed open missed 49 digests, and 3 packet-ins, at changes of leader. The new
leader answered 2 to 3 s before its first digest, since it needs a worker to type them, and tenants' edits had the workers.

**Cause.** A switch passed over digests older than 3 s, whoever had kept them waiting. And packet-ins that the leader had fetched were counted
as unread if it then waited 3 s for that worker, because it renewed their loan only afterwards.

**Fix.** A fetch says for how long its controller has been there, which for a primary that comes from the last leader is 35 s. Within that, the
switch counts a digest's age only up to the last time that a leader asked. A loan is renewed from the moment of its fetch. A leader that wakes from a
stall of over 2 s fetches neither for 2 s, since its relays may have given its streams up.

**Test.** `test_so_do_digests` in `tests/p4runtime/test_leader_changes.py`. `tests/p4runtime/test_fetching.py` has those of the renewal and of a leader that wakes.

**Cost.** After a long absence of the leader, a primary gets digests that are as old. A switch still has only its last 4,096. After such a stall,
digests and packet-ins are 2 s later still.
