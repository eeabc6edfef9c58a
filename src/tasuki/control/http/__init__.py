"""The HTTP API."""

from tasuki.control.http.server import serve

__all__ = ["serve"]
