# A limit: a stopped cluster's API port is free for a stranger

**How it shows.** Once a cluster on one machine has stopped, the user `nobody` can listen on its API's port. A program that
still polls it with a token, such as Prometheus, would send that token in plain text.

**Cause.** The API has no TLS on one machine, and only a running supervisor can hold the port.

**What was tried.** The supervisor holds the port while it runs, and Tasuki's own clients ask the kernel who listens
([the first bug](a-stranger-got-the-operators-token.md)). Other programs cannot be made to ask. TLS on one machine would
close the gap, but every client would then need the authority, and that was not done. Nothing short of TLS can do:
a port is held only by a process, and a program that sends its token first cannot be warned.

**Why plain HTTP cannot be mended.** Such a client writes its token as soon as it is connected, so either the stranger must not get the port, or
the token must be worthless.

- A port above 1023 is held only by an open socket. A process that stays behind would break the promise that a stop ends everything, and
  is gone after a reboot. Lower ports need root.
- A token that dies with each stop breaks the promise that a folder resumes with the same one, and every tenant's too.
- The page could challenge the server first. But a stranger who has the port has the origin, and serves the next page itself. So the page now [holds no token](../../decisions/signing-in-to-the-page.md).

**What does work.** A cluster file with one machine gives the API TLS, and [operating.md](../../../docs/operating/running.md#one-machine) now says so. It is not the
default, since clients of `tasuki up FABRIC` are promised plain `http://` addresses.

**Test.** `tests/cluster/test_impostors.py` has one that shows the limit for plain HTTP, and one that shows TLS to be safe.

**Found by.** Following the reviews' leads, or mending their finds.
