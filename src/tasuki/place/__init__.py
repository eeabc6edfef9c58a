"""Hosts, routes and backups for segments, and the gate that rechecks any plan."""
