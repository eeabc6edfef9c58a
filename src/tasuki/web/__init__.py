"""The web page: files that a browser runs as they are, and the rules that it is to hold them to.

The page is a client of the HTTP API like any other. Start at `static/main.js`.
"""

from tasuki.web.assets import HEADERS, INDEX, Asset, assets

__all__ = ["HEADERS", "INDEX", "Asset", "assets"]
