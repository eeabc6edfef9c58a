"""The two searches for a placement: a quick one, and a thorough one for when that fails."""

from tasuki.place.search.effort import Effort
from tasuki.place.search.quick import QuickSearch
from tasuki.place.search.thorough import search_thoroughly

__all__ = ["Effort", "QuickSearch", "search_thoroughly"]
