# A local user was sent a switch's credential

**How it showed.** While a switch was down, `nobody` listened on its P4Runtime port, was sent the controller's
credential, and later read a tenant's entries with it.

**Cause.** The credential is the same for every connection, and went with the first call.

**Fix.** Without TLS, a controller asks the kernel whose socket it has reached, and closes the connection before any
call unless it is its own user's or root's.

**Test.** `tests/cluster/test_impostors.py`.

**Cost.** Two questions to the kernel for each new connection.

**Found by.** The independent review of security in 0.3.0.
