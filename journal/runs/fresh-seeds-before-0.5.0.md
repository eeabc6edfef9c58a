# 23,800 fresh seeds before 0.5.0

They ran in batches while the last fixes landed, each on the latest commit, from 420b0626 to 9a7edc6d. So 9,000 ran on the released behaviour, or within one small fix of it.
Each of 14 kinds of world had 200 seeds from 8100000. From 8200000 to 8220999, the general world and `--registers` took turns by thousands.

None forked a register or reordered a flow at one. 16 failed.

| seeds | verdict | what became of it |
|---|---|---|
| `--registers` 8201516 | A reported loss took older writes than it had to. | [Mended](../decisions/the-store-behind-two-holders-in-one-domain.md). |
| `--registers` 8214618, 8218320 | Both holders crashed, and an arbiter still had older cells, which were not used. The loss was reported. | Open. A released keeper keeps its copy while any generation names it, but no recovery asks it. |
| `--registers` 8214245 | A switch "was not fenced when it returned". | Open, and probably the judge's mistake. The switch was given up twice, and the judge holds the second loss against the first return. |
| `--registers` 8210453 | `switch_failure` was 4, for 2 lost packets. | Open, not traced. |
| `--registers` 8220349, `--stops` 8100060 | `count_gaps` rose although the counts were true. | Open. In the second, the leader cannot tell a restart from a crash. |
| `--registers` 8201514, 8208194, 8216936 | Packets were late. | Open. The first two are slow links, and the third is not traced. |
| `--registers` 8201429, `--interruptions` 8100078 and 8100183, general 8211422 | A spare copy or a drain never came to rest. | Open. The second and fourth wait for a detour that does not fit, and are not traced further. |
| general 8209199 | A background move raised `KeyError`, after an edit had replaced its paused version. | Mended. |
| general 8202955 | The simulator drew the same VNI for two tenants, and the leader rightly refused the second. | No fault of the system. |

## A planned stop of 400 deployments

`crowd`'s stop took a minute. This is a smaller one, on 684 switches and five shared cores, one run each.

| | the whole stop | the leader's share, by samples |
|---|---|---|
| one save for each deployment | 27 s | 17.4 s |
| small registers share a save | 17 s | 11.4 s |
| and no step walks all copies for each deployment, or all deployments for each rack | 16 s | 5.8 s |
