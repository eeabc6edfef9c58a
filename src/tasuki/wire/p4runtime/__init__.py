"""P4Runtime on the wire: to nodes (docs/southbound.md), and from tenants (docs/controllers.md)."""
