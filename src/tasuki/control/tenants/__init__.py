"""The way to tenants' entries, registers and counters."""
