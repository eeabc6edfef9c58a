# `apply` sent nothing, and an interrupted edit then went live

**Seen.** Found by a model that wrote none of the code. `tasuki apply bad` was interrupted while its tests ran. `tasuki apply good --wait` said that the version was the same, and exited with 0. The bad file served 2 s later.

**Cause.** The command compared its file with the latest version, and nothing showed that an edit was still being decided.

**Fix.** The latest version has `is_being_edited`. While it is set, the file is sent.

**Test.** `test_the_latest_version_says_whether_an_edit_is_yet_to_be_decided` in `tests/control/test_submitting.py`.
