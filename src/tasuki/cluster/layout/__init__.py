"""What runs where: the `blueprint`, how one is drafted, and its ports and certificates."""
