"""How many versions are kept, and deployments that can be brought back."""

from pydantic import Field

from tasuki.api.base import Document, Input


class HistoryRequest(Input):
    kept_versions: int = Field(ge=10, le=200)


class DeletedDeployment(Document):
    """A deployment whose deletion can be undone until `expires_s`."""

    name: str
    version: int
    author: str
    deleted_s: float
    expires_s: float
