"""Keeps the leader's state and blobs in the store, and migrates what earlier releases stored."""
