# The page said untrue and stale things

**Seen.** Found by a model that wrote none of the code, with the command line beside the page. An undone version kept its "live" badge. A paused edit was called the version, above the old one's routes. A trace outlived a write, or appeared under another deployment. A rate of drops spanned the time away from the view. A paused orchestrator went unnoticed for 20 s. A missing deployment was replaced by the first. A link's drain read "0 of 0 switches". A stopped cluster was "rolling out" to a tenant. A dead switch "still carried traffic". A namesake's events were mixed in, and a timeline lacked a switch.

**Cause.** Two mistakes explain most. The page never read `live_version`. And what it showed did not carry the version, the deployment and the time that it was of. For the rest the API did not say enough, and the timeline read only the first switch of an event that named several.

**Fix.** Each question has one function in `lib/parts.js`, which every view uses: which deployment is chosen, its state, its versions, and whether a figure is of a version that is not live. The session marks all that is shown as old once a poll takes 3 s, and tells a view whether it follows the last poll. A trace keeps what it rested on, and is made again when that changes. The API gained a rollout's `serves` and `arrived_s`, a deployment's `stopped`, a blocked switch's `is_down` and an event's `is_of_deleted`. New values of `state` were turned down, since programs match on it.

**Test.** `tests/web/test_truthful_page.py`. `test_off_loopback.py` tries HTTPS and the banners for a silent and an `off` machine, which were right.
