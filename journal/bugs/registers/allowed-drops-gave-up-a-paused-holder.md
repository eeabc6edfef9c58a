# Allowed drops gave up a paused holder

**Found by.** A model that wrote none of the code. It read the documents.

**Seen.** `tasuki drain --allow-drops` of two paused holders gave their register up after 60 s, although the command promised to lose no register.

**Cause.** One flag both allowed drops, and said that silent switches are off.

**Fix.** The command sends `keep_registers`, and is refused with the registers' names unless it has `--off`. `drain --off` and `machines off` print those names at once.
`allow_drops` alone keeps its meaning over HTTP, on which clients rely, and its answer names them too. Moves, retirements and upgrades give up no holder: all wait for a keeper in `departures.py`.

**Test.** `tests/cluster/test_giving_up.py` and `tests/rollout/test_stakes.py`.

**Cost.** A script that gave holders up needs `--off`. The check was made only with the request, and [missed a later crash of another member](a-later-crash-let-allowed-drops-lose-a-register.md).
