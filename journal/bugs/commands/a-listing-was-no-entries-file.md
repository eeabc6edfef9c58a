# A listing was no entries file

**Seen.** Found by a model that wrote none of the code. What `tasuki entries list -o json` prints was turned down as a deployment's `entries`, against the command's help.

**Cause.** It has the keys `version` and `revision`, which are neither a file's nor notes.

**Fix.** A file that has both is taken for a listing, and its heading is ignored. That also covers `GET /entries`. To drop the keys from the output would have broken scripts that read them.

**Test.** `tests/inputs/test_unchanged_documents.py`.
