# A live map of 1,200 switches

**The problem.** kestrel has 1,620 nodes and 10,320 links between switches. The page must show them within 2 s, stay
smooth, and follow changes without taking the leader's time from rollouts. It may load nothing from outside.

All figures are from one shared machine, with a load average of 40 to 90 on 32 cores, and headless Chromium with no
GPU. Unless said otherwise they are from one run of `python -m benchmarks.api.page` at 7fd8de5, on kestrel with its 60
deployments live and no traffic.

## Where the nodes go

| option | what happened |
|---|---|
| One layout for all graphs, by distance in hops | Good on a WAN. On kestrel it makes three rings in which no pod can be told from the next, since nearly all leaves are four hops apart. 1.1 s to the first view (one visit). |
| A card for each domain, a row for each tier | Pods and planes can be read at a glance, and a drained plane is one grey bar. **0.51 s** (median of 5 with an empty cache; worst 0.52 s). |

Both are kept, and the reader can switch. Tiers are hops from the nearest endpoint, so names play no part. A fabric
gets cards unless more than a tenth of its links stay within a tier, or it is more than six tiers deep.

My first layout by distance (11b353b) snapped nodes to a grid, so that no name covered another. It looked tidy and
misled: on a 60-switch WAN, links ran straight behind nodes that they did not touch. Now a node takes the nearest free
spot on a spiral.

## What is drawn

| frames while zooming (two runs of 30, on recorded answers) | median | worst |
|---|---|---|
| every link, as one SVG path | 33 and 42 ms | 83 ms |
| only the links of the node pointed at, and of the chosen routes | 17 ms, which is 60 a second | 50 ms |

I had expected to need a canvas. With the links gone SVG keeps up, and it takes its colours from the style sheet and
can be found by a test. So I did not build the canvas.

A program's graph went the same way. With every edge across a cut drawn (11b353b), a 300-table program was an orange
curtain, because a few classifiers are read everywhere. Beyond 24 such edges, the writer is marked and its edges appear
when it is pointed at.

## What a poll costs

| request | median of 21 | worst | size |
|---|---|---|---|
| `/v1/switches`, which the map could have used | 64 ms | 118 ms | 490 kB |
| `/v1/fabric/status`, added for it: only what is unusual, and no limits | 13 ms | 30 ms | 79 kB |
| the map's other three: cluster, deployments, events | 14 ms together | | 37 kB |
| `/v1/fabric`, asked once, and again when the fabric grows | 51 ms | 71 ms | 576 kB |

These are times at the client, so an open map took at most about 27 ms of each of the leader's seconds. A hidden tab
asks nothing, and after a slow answer the page rests four times as long as it waited, up to 5 s. Pushing changes would
cost less still, but would need its own handling of tokens and of a change of leader. I did not build it.

A second run, of the finished page, was a little slower: 0.57 s to the first view (worst 0.63 s), 18 ms for the
status against 61 ms for the switches, and 35 ms for a whole poll. No frame took more than 17 ms.

**Not measured:** many open pages at once, a slow network, and any browser but Chromium.
