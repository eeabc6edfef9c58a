# The dry run of a drain of links hid a lost spare

**How it showed.** All links of one of a deployment's two hosts were to be drained, and no other switch had room. The dry run named nobody as `degraded`. The drain then left one copy in reach.

**Cause.** The forecast was made on the fabric without the links only if the request named switches too. Otherwise it was of the present fabric, and so were its fullest links.

**Fix.** Every dry run that names links does without them.

**Test.** `tests/rollout/test_redundancy.py`.

**Cost.** Such a dry run takes one more job of a worker. It was not timed.

**Found by.** A model that wrote none of the code, on real clusters. 0.7.0 had it too.
