# A local user could pass for a remote host at `tasuki connect`

**Found by** a review of the fix that keeps `tasuki connect` to its own user.

**How it showed.** A peer that sent its call and closed its socket before it was accepted was known only by its address. With no options that is refused.
But if `--allow-from` had one of the machine's own addresses, as a containers' network has, any user of the machine could make calls in that way.

**Cause.** `origin_of` gives an address whenever the kernel names no user. That suits the sharing of connections, and no decision about rights.

**Fix.** `certain_origin_of` refuses a peer at one of this machine's addresses whose user is unknown, if the kernel can name users at all.

**Test.** The last in `tests/wire/test_connect.py`.

**Cost.** None.
