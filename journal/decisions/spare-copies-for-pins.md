# Spare copies in place of pins

**Problem.** Six deployments of two tables, with `copies: 1`, took one spine each. No switch could be reprogrammed any more, so every edit, first version
and drain failed on a fabric that was 8% full. The refusal said that 0 table slots were free, when 176 were.

**Cause.** A switch with an only copy is pinned. The placer saved switches within one deployment, and nothing did so across deployments.

| option | result |
|---|---|
| Gather the only copies of several deployments on one switch | Not built. A pinned switch takes no new copy, so all its residents must move to a fresh switch in one loading, and flip after it. That is a rollout of several deployments at once, which the rehearsal rules out, and every later edit of one resident would repeat it or pin a further switch. |
| Refuse every pin that leaves too few switches open | It refuses the third tiny deployment on an empty fabric. |
| Spare copies below half of the switches, and refuse whenever none fits | 23 scenarios of `tests/rollout` failed. Most were refusals of a segment that fills the last free switch, whose pin costs nobody anything. |
| The same, below a third | 21 failed, for the same reason. |
| **Spare copies below a third, and refusals, only for wasteful pins** | None failed, and none had to change. |

A spare copy gives what gathering would: many small deployments share a few switches. Those switches also stay open, and each step is an ordinary rollout.
It costs the segment's size, where a pin costs the rest of its switch.

Two thirds of the switches can still be pinned. So `make_room` first gives only copies spare ones, the smallest deployment first, until the newcomer fits.
That also opens a fabric that an earlier release has pinned, if one switch is left. If none is, the refusal names the deployments, and one must be deleted.

**Wrong guess.** That the last open switch must never be pinned. On a full fabric that refuses what fits, and protects no edit.
