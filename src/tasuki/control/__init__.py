"""Orchestrator, domain controllers and the HTTP server.

```
p4runtime ─▶ http ─▶ inspection, views ─▶ leading ─▶ tenants, persistence ─▶ store
                                             ├─────▶ pool, which runs compiling
                                             └─────▶ domain ─▶ nodes
```

The decisions are all in `rollout`. A domain controller needs only `domain`, so this file imports nothing.
Start at `orchestrator.py`.
"""
