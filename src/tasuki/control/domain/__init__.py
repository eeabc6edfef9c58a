"""Carries each node's config from the leader to the node, and its reports back.

See docs/design/southbound.md.
"""

from tasuki.control.domain.controller import run_controller, serve_controller
from tasuki.control.domain.fleet import ControllerStatus, Fleet

__all__ = ["ControllerStatus", "Fleet", "run_controller", "serve_controller"]
