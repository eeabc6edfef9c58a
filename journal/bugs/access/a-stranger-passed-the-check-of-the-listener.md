# A stranger passed the check of who listens

**How it showed.** Where netlink is barred, or a process has no descriptor left, a token went to whoever listened. A
stranger who bound its socket to the loopback device could also keep a connection, give the port back, and pass for our
own listener.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** `require_listener` took no answer from the kernel for a good one. And its question named no device, so the
kernel passed over a socket that was bound to one.

**Fix.** The question names the loopback device. Without netlink, the kernel's lists in `/proc/net` are read. If those
cannot be read either, nothing is sent.

**Test.** `tests/cluster/test_impostors.py`.

**Cost.** Without netlink, each new connection reads the list of all sockets. With neither, plain HTTP on loopback is
refused.
