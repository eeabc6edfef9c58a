"""Changes to what tenants and the operator want, and the rules that such changes must obey."""
