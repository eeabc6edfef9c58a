"""Changes to what the cluster runs on: another fabric, a drained link, a new version of Tasuki.

```
trial      would it break a deployment? The real placer says, before anything is stored
changes    the steps from one fabric to the next ── misfits, which releases are in the way
machines   what each supervisor reports, and what it is to start, stop and restart
restarts   a switch is drained before its process is replaced
records    what is stored of all this
```

`state` imports `records`, so this file imports nothing.
"""
