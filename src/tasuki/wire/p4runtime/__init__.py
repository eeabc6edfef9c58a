"""P4Runtime as controllers and nodes speak it. See docs/southbound.md."""
