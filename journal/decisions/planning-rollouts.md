# How the planner orders a rollout

## The problem

Sixty tenants share switches. A switch can be reprogrammed only when nobody's traffic needs it, and each
tenant needs one copy of each segment and one switch of each rack. Something has to choose the waves.

## Waves are not planned

I first meant to compute a schedule for each edit and store it. A schedule is wrong as soon as another edit
or a failure arrives, and a new leader would have to resume it. So nothing is scheduled. Each step looks at
which switches lack a segment and *claims* as many as can leave together. A claim counts only together with
new routes for everyone who crosses the switch. Waves, shared reprogrammings and replacing copies in turn
all follow from that one rule, and a blocked switch holds up only those who want it.

A set is tried whole, after cheap checks for last copies and last uplinks. If routing then finds a stranded
flow or an overloaded link, the set is halved. So 80 switches usually cost each tenant one new generation.

## When to flip

A new version could take over as soon as each segment has one copy. That saves a wave when its two hosts
cannot leave together, but leaves it a second without a backup. It waits for copies that are already on
their way, for two waves at most, and then goes with what it has.

## Where the leader's time went

The first version took 94 s for a burst of 60 edits on `kestrel`. The machine was shared (load 50 to 60),
so the seconds below only rank the causes. `py-spy` showed the leader holding the interpreter lock in 2,377
of 3,000 samples.

| samples | in | what was done |
|---|---|---|
| 571 | Adding up what others occupy, three times for each edit. | Sums are cached by the identity of immutable releases. Link loads are added only for the links that a detour asks about. |
| 388 | Pickling placements and occupancy for the solver processes, mostly `dataclasses.fields`. | msgspec. |
| 292 | Decoding reports. I took most of it for the collector walking the whole state. | Higher thresholds. It fell to 126. |
| 162 | Routing. | Nothing. I had expected this to be the bottleneck, and had planned to move it to other processes. |

The same burst then took 40 s at a load of 120.

The profile also hid a wrong answer. Searches were limited by the wall clock and run at low priority, so on
a busy machine they got almost no processor time. One run accepted splits of 38 bytes where 8 was possible,
and one refused a deployment that fits. The limit is now processor time: load may delay an edit, and cannot
refuse it.

## Placing side by side

Four placements run at once, and the gate turns back those that lost a race for the same room. Among 60
first deployments about 50 proposals are thrown away, at 0.1 s each. It is rare for edits, which take few
new switches. One placer would waste nothing, but one slow placement would then hold up every tenant.

## Short steps

At first one step did everything that was due. When 80 switches were killed at once, that was new routes for
nearly every tenant, 1.7 s on a shared machine, and only then did anything reach a switch. A commit waited in
the same way behind routing that had nothing to do with it. Now a step first repairs the deployments whose
backups have failed too, found by walking their entries. It stops early if it has repaired or committed
anything, and otherwise renews at most twelve. Repairs were widened later ([repairing-in-time.md](repairing-in-time.md)).

I had also let a drain give up when a segment fitted on no other switch. On a fabric of mixed models
`drain:busiest` then stayed blocked, because the large switches were the ones leaving. It now splits again for
the models that remain, and the same drain took 6.7 s.
