# Open: a cut in one direction loses packets that are sent long after it

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** Nothing from one machine reached another, and all else worked. A flow that began 10 s later lost its first 1.1 to 1.3 s as `switch_failure`, in four runs of four, and then found a path. A cut in both directions lost nothing.

**Cause,** by reading. `read_frames` in `native/links.c` takes any byte from a neighbour as proof that the link carries packets to it. The packets that were safely held then go into the dead direction.

**Test.** None. One was tried on nodes in one process, with a socket filter for the cut and a probe from the far end. It showed the packet entering the dead link in two runs of three, and timed out otherwise, as did its control. It was not kept.

No fix has been tried. Only the answer to a node's own probe proves a link.
