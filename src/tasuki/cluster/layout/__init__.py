"""What runs where: the `blueprint`, how one is drafted, its ports and certificates, and their `rotation`."""
