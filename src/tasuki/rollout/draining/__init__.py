"""Takes switches out of service and back, and proves beforehand that a rollout can finish."""
