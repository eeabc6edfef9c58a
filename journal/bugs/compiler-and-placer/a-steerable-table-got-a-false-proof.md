# A table that can be steered got a false proof

**Found by** a model that wrote none of the code.

**Seen.** Ten million exact rows were refused as `proven` not to fit 5 hops, by `tasuki place`, and by a cluster whose real obstacle was the byte budget. The cluster serves them in 3. A remedy asked for 9 hops.

**Cause.** The bound on a route's memory was applied whenever this attempt had its shards in a row. The remedy counted every steered shard as a hop.

**Fix.** That bound is a proof only if no sharded table has keys that could be steered. If steering was tried and failed, its reasons come first. A route's segments are counted with one shard of each fork.

**Wrong guess.** Asking whether this program's table can be steered still gave a proof where only the order of two unrelated statements was in the way.

**Test.** `tests/shards/test_splitting.py`, `test_the_memory_of_a_route_proves_nothing_of_a_table_that_could_be_steered`.

**Cost.** Some true refusals are no longer called proven.
