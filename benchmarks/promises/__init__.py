"""Holds a running cluster to its promises, from outside. See docs/promise-check.md.

It was first written from the documents alone, and imports nothing from `tasuki`.
"""
