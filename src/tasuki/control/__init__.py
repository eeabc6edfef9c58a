"""Orchestrator, domain controllers and the HTTP server."""
