"""Faults aimed at flips and hand-overs, judged by what the promises about registers allow."""
