# A restore moved the programs' clock

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** A one-machine cluster of 0.5.0 was upgraded, backed up, and restored to a fresh folder. A program saw 3.5 years pass since the time in its register.

**Cause.** The clock's origin was only in the folder. An upgraded folder counts from a boot, and a fresh one from 1970.

**Fix.** The origin is a record in the store, so it goes wherever the registers go. A switch gets it with its pipeline. A restore reprograms every switch, and a switch
holds no cells at that moment. The folder's origin only seeds a store that has none. An earlier release's backup does not say when its machine booted. It is taken to count from the folder's boot, or else the present one.

**What failed.** The first fix wrote the backup's origin to the folder. That reached no running process, and no other machine.
The origin could also have gone with routes. But stored meters' buckets arrive ahead of their routes, and would have been converted to the old clock.

**Test.** `tests/cluster/test_timestamps.py`.

**Cost.** None.
