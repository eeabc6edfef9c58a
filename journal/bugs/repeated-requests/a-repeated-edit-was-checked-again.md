# A repeated edit was checked again, and a large one was then made twice

**Seen.** Found by a model that wrote none of the code. `tasuki apply` of a large file lost its answer. The deployment was deleted and made again, or got ten edits. The command then submitted its file as a second version, over the others'. An acknowledged `PUT` also got 422 when it was repeated after the tenant's `receivers` had been narrowed.

**Cause.** A repeat was known by the digest of its stored form, so it was parsed and checked first. `rows_of` named a version that was gone, and the client took that 404 for "not made". Since refusals use their key up, it sent the whole file under a new key.

**Fix.** A receipt has the digest of the exact request. A copy is answered from it before anything in it is read. Giving the whole file the first key instead would have mended only the command, and not the other checks.

**Test.** `test_a_copy_of_an_edit_gets_its_acknowledgement…` in `tests/api/test_late_copies.py`.

**Cost.** 64 bytes for each receipt.
