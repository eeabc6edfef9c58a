# Waiting messages outlived their versions

**How it showed.** After twelve edits, 100 waiting digests were thrown away as `digest_changed`, and 20 packet-ins were cut by the newest header.

**Cause.** A message names its version, and only ten are kept. Digests then had no layout, and packet-ins fell back to the serving version's.

**Fix.** A build records a hash of its messages' form. While anything waits, the last version of each run of one form is kept, and reads the whole run's messages. With no such version a message is counted, and never guessed at. Two designs lost on paper. A form in each message changes the protocol and the queues' logs. Keeping every version that has a message keeps one for each edit while a controller is away.

**Cost.** One kept version for each change of form, 100 at most. A version of 0.7.0 has no hash, and is a run by itself. Packet-ins of a version that a restore takes back are now counted as lost, even if the header is the same.

**Test.** `tests/p4runtime/test_waiting_messages.py` and `tests/rollout/test_message_forms.py`.

**Found by.** A model that wrote none of the code.
