# A cluster file could not use an etcd without TLS

**Seen.** No orchestrator ever led.

**Cause.** Orchestrators showed any etcd the cluster's certificates. The commands did not.

**Fix.** The store's URL alone decides, and `open_store` has no other way to be given files.

**Test.** None in the suite. It was tried outside it on a real etcd.

**Cost.** An etcd that trusts the cluster's authority needs the files in its URL.

**Found by.** A model that wrote none of the code.
