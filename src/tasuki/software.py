"""Which versions of Tasuki can run side by side in one cluster.

The *protocol* covers every message between processes: on links, to and from controllers, and between a
supervisor and the leader or its own successor. A message may gain a field that has a default without notice.
Any other change raises `PROTOCOL`, and `OLDEST_PROTOCOL` follows once the older form is no longer spoken.
What is stored has a *schema* of its own, in `control/persistence/schema.py`.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from tasuki import __version__
from tasuki.errors import IncompatibleError

PROTOCOL = 5
OLDEST_PROTOCOL = 5
SCHEMA = 8

NO_COMMON_PROTOCOL = "Go by way of a version that speaks both."
"""How a refusal for the protocol ends. Earlier versions say just the same, so it must not change."""

INCOMPATIBLE_EXIT_CODE = 78
"""A process that ends so would only end so again, and is not restarted."""


@dataclass(frozen=True, slots=True)
class SoftwareVersion:
    """One version of Tasuki. It speaks every protocol since its oldest, and reads no later schema."""

    version: str
    protocol: int
    oldest_protocol: int
    store_schema: int

    def require_fit(self, peers: Mapping[str, "SoftwareVersion"], *, store_schema: int = 0) -> None:
        """Raise unless it can work with each of its peers, which are named by where they run, and a store."""
        for where, peer in peers.items():
            if self.oldest_protocol > peer.protocol or peer.oldest_protocol > self.protocol:
                raise IncompatibleError(
                    f"Tasuki {self.version} speaks protocols {self.oldest_protocol} to {self.protocol}, and "
                    f"{where} runs Tasuki {peer.version}, which speaks {peer.oldest_protocol} to "
                    f"{peer.protocol}. {NO_COMMON_PROTOCOL}"
                )
        if store_schema > self.store_schema:
            raise IncompatibleError(
                f"The store has schema {store_schema}, and Tasuki {self.version} reads up to "
                f"{self.store_schema}. Run the newer Tasuki that wrote it, or restore a backup from before "
                "the upgrade."
            )


THIS_SOFTWARE = SoftwareVersion(__version__, PROTOCOL, OLDEST_PROTOCOL, SCHEMA)
