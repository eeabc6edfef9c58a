# A machine with a folder from before a rotation never rejoined

**Seen.** It came back with the present cluster file, and a minute later all its parts were still down. `tasuki cluster use`
failed with "Send a known token".

**Cause.** It goes on to the new secrets when the leader says so, but asked with the old token, which had ended.

**Fix.** After a 401 it asks with the other token, and so does `cluster use`. A folder from several rotations ago, which was
refused, now goes straight to the file's secrets.

**Test.** The last three tests of `tests/cluster/test_rotation.py`.

**Cost.** Nothing.

**Found by.** The independent review of partitions in 0.3.0.
