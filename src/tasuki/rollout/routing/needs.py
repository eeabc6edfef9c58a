"""The reasons for which a deployment gets new routes."""

import enum


class Need(enum.Enum):
    """Why a deployment needs new routes."""

    REPAIR = "packets are being lost or buffered, or are on backups"
    CHANGE = "its routes are not those that it would get now"
    FLIP = "its routes are fine, and another release is ready to take over"
    DRAIN = "its routes are fine, and cross switches that will leave once their copies have moved"
    SCHEDULE = (
        "its routes are fine, and may be in the way of a rollout that its reserved or scheduled ones are not"
    )
