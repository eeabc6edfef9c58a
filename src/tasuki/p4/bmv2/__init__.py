"""Reads and writes BMv2's JSON. Its ids, dictionaries and booleans do not leave this package."""
