"""Keeps the counts of packets and of lost writes whole across restarts and failures."""
