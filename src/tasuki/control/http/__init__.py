"""The HTTP API, which docs/api.md describes.

A request passes `connections` (bounds on anyone), then `access` (who asks, and whether this
orchestrator leads), then one of `routes`. Whatever goes wrong is answered in `problems`.
`polling` is a short cut to one of the routes.
"""

from tasuki.control.http.server import create_app, serve

__all__ = ["create_app", "serve"]
