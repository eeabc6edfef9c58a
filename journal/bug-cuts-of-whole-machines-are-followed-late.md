# Cuts of whole machines are followed late

**How it showed.** In the promise check on several machines, one was cut from the other nodes, with control intact. Its first `no_path` came
9 s after the cut. In the same run a silent cut healed, and the controllers were back 2 to 3.5 s later. Routes that were laid in between
were stranded, and packets buffered up to 1.1 s after the healing were dropped.

**Cause.** Not traced. A dead link takes a dial of 2.7 s to find, the links are found in several rounds, and buffered packets are not swept
while routes are on their way. That may be the first. The second may be a sweep that was ordered on half the news.

**Open.** Nothing was tried, and no test shows either yet. A failed dial in the simulator takes 0.9 s, and its controllers return at once.

**Found by.** A developer, from the reviews' leads or while mending their finds.
