# Signing out of the page ended no session

**Found by** a model that wrote none of the code, in a browser.

**Seen.** After "Sign out", the old session still read the cluster.

**Cause.** A session was a keyed hash of its caller's token, and nothing was stored. The button only emptied the tab's storage.

**Fix.** Each session has an id, and a sign-out is stored, also through a restore. A caller's list keeps the youngest 256, and a bound ends all that are older, so none comes back.
One counter for each caller would be smaller, but would sign out everyone who shares the operator's token.

**Tests.** `tests/web/test_sessions.py`, and `test_a_link_signs_in_once`.

**Cost.** One commit for each sign-out. If the cluster does not answer, the tab stays signed in and says so.

## Smaller faults from the same visit

| seen | fix |
|---|---|
| A shared address was forgotten at the sign-in. | The browser keeps it for ten minutes, for a link that names no view. |
| A used link in a signed-in tab seemed to work. | A notice says that it did not. |
| "Live 3 / 4" stood beside four live deployments. | The count is of the state that `status` shows. Lost paths are under "Not healthy". |
| Three switches' restarts were folded into one switch's three. | A folded event names the other switches. |
| A trace refused spaces round an address, and IPv6 with the default source. | Addresses are trimmed, and the source is optional. |
