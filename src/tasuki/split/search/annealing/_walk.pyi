def run(
    adjacency: tuple[bytes, ...],
    classes: tuple[bytes, bytes],
    prices: tuple[bytes, ...],
    start: bytes,
    moves: int,
    seed: int,
) -> tuple[bytes, int, int, bytes, int, int]: ...
