# Open: a raised quota of etcd is not noticed

**Found by** a tester that wrote none of the code.

**Seen.** Left cells still waited for room 80 s after the quota had been raised.

**Cause.** `EtcdStore.usage` reads the quota once in each process.

**Fix.** None has been tried. It could read the quota each time.

**Test.** None yet.
