"""The worker processes, and how work gets to them."""
