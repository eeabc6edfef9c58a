"""Changes to what the cluster runs on: another fabric, a drained link, a new version of Tasuki.

```
changes        the steps from one fabric to the next
departures     when a node may go
machines       what each supervisor reports, and what it is to start, stop and restart
restarts       a switch is drained before its process is replaced
reprogramming  the order that gives a switch its next pipeline
```

`operations/rehearsed_changes.py` says whether a change would break a deployment, before anything is stored.
"""
