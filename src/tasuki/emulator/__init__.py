"""Switch and endpoint processes, and the traffic generator."""
