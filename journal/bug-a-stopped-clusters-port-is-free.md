# Open: a stopped cluster's API port is free for a stranger

**How it shows.** Once a cluster on one machine has stopped, the user `nobody` can listen on its API's port. A program that
still polls it with a token, such as Prometheus or an open page, would send that token in plain text.

**Cause.** The API has no TLS on one machine, and only a running supervisor can hold the port.

**What was tried.** The supervisor holds the port while it runs, and Tasuki's own clients ask the kernel who listens
([the first bug](bug-a-stranger-got-the-operators-token.md)). Other programs cannot be made to ask. TLS on one machine would
close the gap, but every client would then need the authority, and that was not done. Nothing short of TLS can do:
a port is held only by a process, and a program that sends its token first cannot be warned.

**Test.** `tests/cluster/test_impostors.py`, where it is expected to fail.

**Found by.** A developer, from the reviews' leads or while mending their finds.
