# A restore can end the operator's token with no warning

**Seen.** Found by a model that wrote none of the code. A backup from after a rotation was restored to one machine's folder from before it. Commands were then refused until `tasuki cluster rotate`.

**Cause.** The backup records that the folder's token has ended.

**Fix.** None was tried.

**Test.** None.
