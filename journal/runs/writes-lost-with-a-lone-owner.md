# Writes that were lost with a lone owner

On a real cluster, a register's standby was paused and its owner then killed. Eighty counts were given twice, and `register_losses` rose. That is allowed only if no
living switch had those writes, and nobody had looked. **None has them: the recovery always took the best living copy.**

## Method

One deployment counted 4,000 packets a second in one cell, on the same fabric of 20 switches, with etcd. In each trial the standby was paused, and the owner killed 0.9 to 2 s later.
Every other switch was then asked for its cells and their stamp at once, with a `RegisterQuery`. The standby was asked as it woke, 0.5 s after the kill.
A write was lost needlessly if any of those copies had a count that packets later showed again.

| code | seed | trials | lost writes | the best living copy was the standby's | it was a learner's | lost needlessly | not reported |
|---|---|---|---|---|---|---|---|
| 420b0626 | 307872 | 14 | 2 | 2 | 0 | 0 | 0 |
| 420b0626 | 306319 | 40 | 9 | 2 | 7 | 0 | 0 |

In all eleven, the first count that was given twice was exactly one above the best living copy's. The first run was ended early, since it starved two others on its cores.

- If the owner died before a learner had fetched the cells, all that it had written alone was lost: 760 to 4,251 writes.
- If it died later, 60 to 220 were lost, and once exactly 80. A lone owner does not wait for a learner's receipts, so the learner lags by 15 to 55 ms.
- Six trials reported a loss and had lost nothing, as a recovery may.

The first run's own state was not kept, so this shows the mechanism, and not that very instance.
