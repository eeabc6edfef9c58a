"""Changes to what tenants and the operator want, and the rules that those must keep."""
