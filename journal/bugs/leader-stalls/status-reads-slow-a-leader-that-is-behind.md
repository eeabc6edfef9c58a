# Open: reading the status slows a leader that is behind

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** After a switch died, 88% of the leader's thread went to working out losses afresh for each poll of the status, and its steps took up to 36 s. It was once deposed with no fault, probably for that.

No fix has been tried. A read should do no work that grows with other deployments.
