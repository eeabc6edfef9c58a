# A digest list mixed two versions' digests

**Seen.** Suspected in a review of the fixes for the controller's headers, and then reproduced. A check of the controllers' interfaces saw
it too: after an edit of the digest's struct, one list had entries of two and of three members.

**Cause.** Digests were gathered by their id, and typed by the version that served when they were sent.

**Fix.** Each is fetched with the members that its segment's version gives it, and is dropped unless the serving version has the same. To
send it in a list of its own was tried first, but a controller that has set the new pipeline would still misread that.

**Test.** `test_no_list_mixes_the_digests_of_two_versions` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** An edit of a digest's members loses those that were not yet sent. The next such packet makes another.
