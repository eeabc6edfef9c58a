"""Access to tenants' entries, registers and counters."""
