"""P4Runtime on the wire, to nodes and from tenants.

See docs/design/southbound.md and docs/reference/controllers.md.
"""
