"""The web page: static files that need no build step, and the security policy that they are served with.

The page is a client of the HTTP API like any other. Start at `static/main.js`.
"""

from tasuki.web.assets import HEADERS, INDEX, Asset, assets

__all__ = ["HEADERS", "INDEX", "Asset", "assets"]
