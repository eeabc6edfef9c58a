"""Addresses, connections and frames, for every package that meets a network."""
