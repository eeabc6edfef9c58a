"""Holds a running cluster to its promises, from outside. See benchmarks/promises/README.md.

It was first written from the documents alone, and imports nothing from `tasuki`.
"""
