"""How processes find and speak to each other: addresses, framing and P4Runtime."""
