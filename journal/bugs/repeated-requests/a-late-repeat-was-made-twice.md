# A request that was repeated after 4,096 others was made twice

**Seen.** A deletion was repeated with its key after 4,500 other keys, and deleted the name's new deployment.

**Cause.** A forgotten key looked like a new one, in all three tables: of changes, of edits and of refusals.

**Fix.** A record that is dropped leaves eight bytes of its key's hash (`spent_keys.py`). A repeat that meets one gets 503, as a late write of entries does. Each owner has a megabyte of hashes for each table. Beyond that the time of the last dropped hash is kept, and `Idempotency-Age` is held against it.

| option | |
|---|---|
| Only the age, as for writes of entries | Does nothing for a client that sends none, as the finder's did. |
| Keep every record | About 200 bytes a key, without bound. |
| A Bloom filter | Once it fills, it turns new requests down. |

**What is left, and why.** A repeat that tells no age, after 130,000 later keys of the same owner. Keys are arbitrary strings, so a store of *b* bits has the same content after two different sets of more than *b* keys. A key that is in only one of them must then be made twice, or be turned down when it is new. Only a store without bound, or keys that tell their age, avoid both.

**Test.** `tests/rollout/test_spent_keys.py`.

**Cost.** Up to 3 MB of the store for each owner, and up to 4 kB more in every 32nd commit of a key.

**Found by.** A model that wrote none of the code.
