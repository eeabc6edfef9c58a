"""From usable copies to the forwarding graph of one generation."""

from tasuki.place.routes.paths import Loads
from tasuki.place.routes.routing import lay_primary, route
from tasuki.place.routes.traffic import Traffic

__all__ = ["Loads", "Traffic", "lay_primary", "route"]
