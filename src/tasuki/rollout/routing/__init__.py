"""Gives each deployment its generations of routes, and carries them from pending to closed."""
