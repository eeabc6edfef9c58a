"""The HTTP API, which docs/reference/api.md describes.

A request passes `connections` (limits on every client), then `access` (authentication, and whether this
orchestrator leads), then one of `routes`. `problems` turns errors into responses. `short_cuts` serves the
most frequent requests without FastAPI.
"""

from tasuki.control.http.server import create_app, serve

__all__ = ["create_app", "serve"]
