"""Compiles a submitted deployment into a build. The whole package runs in worker processes."""
