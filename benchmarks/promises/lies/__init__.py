"""For each check, the lies that it must find. Where it makes an allowance, some try to hide behind it."""

from . import arrays, counts, entries, errands, packets, requests

LIES = arrays.LIES | counts.LIES | entries.LIES | errands.LIES | packets.LIES | requests.LIES
