"""The two searches for a placement: a quick one, and a thorough one for when that fails."""

from tasuki.place.search.effort import PlacingEffort
from tasuki.place.search.quick import QuickSearch
from tasuki.place.search.thorough import search_thoroughly

__all__ = ["PlacingEffort", "QuickSearch", "search_thoroughly"]
