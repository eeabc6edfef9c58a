"""Holds a running cluster to its promises, from outside. See docs/promise-check.md.

It was first written from the contract and the documents alone, and imports nothing from `tasuki`.
"""
