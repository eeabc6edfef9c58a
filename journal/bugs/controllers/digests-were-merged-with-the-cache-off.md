# Digests were merged with the cache off

**How it showed.** With no cache and lists of one, 39 of 301 digests from two senders came, and none was counted. `simple_switch_grpc` sent all.

**Cause.** The collector, the queue and the list each merged equal digests, whatever the config was.

**Fix.** `DigestConfig.merges_repeats` decides for all three. A switch's replica follows the config in the digest's row. Merging only in the leader would let one sender's repeats push other digests out of the queue, and a config sent with each fetch is missing while no controller is connected.

**Cost.** The default config has no cache. A flood of equal digests under it now fills the queue, and the overflow is counted.

**Test.** `tests/p4runtime/test_waiting_messages.py`, `test_equal_digests_all_come_if_the_config_has_no_cache`.

**Found by.** A model that wrote none of the code.
