"""The pool of worker processes, and how jobs are sent to them."""
