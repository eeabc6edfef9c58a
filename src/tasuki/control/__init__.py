"""Orchestrator, domain controllers and the HTTP server.

```
http ─▶ admission ─▶ leader ─▶ ledger, blobs ─▶ store
                       │
                     domain ─▶ nodes
```

A domain controller needs none of the rest, so this file imports nothing. Start at `orchestrator.py`.
"""
