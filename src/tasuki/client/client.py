"""One method for each request of the API. Errors are those of `tasuki.errors`, and `api.RefusedError`.

This file has those for the cluster, its tenants and its tokens. `Client` inherits the others.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

import pydantic

from tasuki import api
from tasuki.client.calls import LONG_TIMEOUT_S, PATIENCE_S, READ_TIMEOUT_S, SOLVE_TIMEOUT_S, api_path
from tasuki.client.deployment_calls import DeploymentCalls
from tasuki.client.fabric_calls import FabricCalls
from tasuki.client.transport import HttpRequest
from tasuki.errors import NotFoundError


class _ClusterFile(pydantic.BaseModel):
    api: list[str]
    token: str
    authority: Path | None = None


class Client(DeploymentCalls, FabricCalls):
    """A client of the HTTP API.

    The token is sent only to `urls`. For https, `authority` is the certificate authority to trust.

    By plain http on this machine, the token goes only to our own user, to root, or to one of `users`.
    """

    @classmethod
    def from_state(cls, folder: Path, *, token: str | None = None, patience_s: float = PATIENCE_S) -> Self:
        """For the cluster that is up in a state folder: as the operator, unless another token is given."""
        try:
            cluster = _ClusterFile.model_validate_json((folder / "cluster.json").read_bytes())
        except (FileNotFoundError, pydantic.ValidationError):
            raise NotFoundError(f"No cluster is up in {folder}. Start one with `tasuki up`.") from None
        owner = folder.stat().st_uid
        return cls(
            cluster.api,
            token or cluster.token,
            authority=cluster.authority,
            patience_s=patience_s,
            users=[owner],
        )

    def cluster(self) -> api.Cluster:
        return self._get(api.Cluster, "cluster")

    def caller(self) -> api.Caller:
        return self._get(api.Caller, "caller")

    def page_link(self) -> str:
        """Return an address that signs one browser tab in to the web page, within ten minutes."""
        asked = HttpRequest("POST", api_path("caller", "sign-in-code"), READ_TIMEOUT_S)
        code = self._ask(api.SignInCode, asked).code
        return f"{self._transport.leader}/#code={code}"

    def events(
        self,
        *,
        deployment: str | None = None,
        after: int = 0,
        limit: int = 200,
        audited: bool = False,
        since_s: float | None = None,
        until_s: float | None = None,
        kinds: Sequence[str] = (),
        severity: api.Severity | None = None,
        folded: bool = False,
    ) -> list[api.Event]:
        query: Mapping[str, str | float | Sequence[str] | None] = {
            "deployment": deployment,
            "after": after,
            "limit": limit,
            "audited": audited,
            "since_s": since_s,
            "until_s": until_s,
            "kind": kinds,
            "severity": severity,
            "folded": folded,
        }
        return self._ask(list[api.Event], HttpRequest("GET", api_path("events"), READ_TIMEOUT_S, query=query))

    def drops(self) -> list[api.Drops]:
        return self._get(list[api.Drops], "drops")

    def refusals(self) -> list[api.Refusal]:
        return self._get(list[api.Refusal], "refusals")

    def metrics(self) -> str:
        return self._transport.send(HttpRequest("GET", "/metrics", READ_TIMEOUT_S)).decode()

    def stop_cluster(self, *, lease_s: int | None = None) -> None:
        """End all traffic, and save every counter and register.

        Raises ConflictError if any could not be saved. With a lease, traffic starts again by itself.
        """
        query = {"lease_s": lease_s}
        self._transport.send(HttpRequest("POST", api_path("cluster", "stop"), LONG_TIMEOUT_S, query=query))

    def start_cluster(self) -> None:
        self._do("POST", "cluster", "start")

    def store_registers(self) -> list[str]:
        """Copy every register into the store, and name the deployments for which that failed."""
        return self._ask(list[str], HttpRequest("POST", api_path("cluster", "registers"), SOLVE_TIMEOUT_S))

    def tenants(self) -> list[api.Tenant]:
        return self._get(list[api.Tenant], "tenants")

    def put_tenant(self, name: str, wanted: api.TenantRequest) -> api.NewTenant:
        return self._tell(api.NewTenant, "PUT", wanted, "tenants", name)

    def change_tenant(self, name: str, wanted: api.TenantRequest) -> api.Tenant:
        """Change the rights that `wanted` was given. The other rights, and the token, stay as they are."""
        return self._tell(api.Tenant, "PATCH", wanted, "tenants", name)

    def rotate_token(self, tenant: str) -> api.NewTenant:
        """Give a tenant a new token, and end its old one. Its rights stay as they are."""
        return self.put_tenant(tenant, api.TenantRequest())

    def remove_tenant(self, name: str) -> None:
        self._do("DELETE", "tenants", name)

    def tokens(self) -> list[api.Token]:
        return self._get(list[api.Token], "tokens")

    def add_token(self, name: str, wanted: api.TokenRequest, *, tenant: str | None = None) -> api.NewToken:
        """Make a named token of one's own, or as the operator for a `tenant`."""
        content = wanted.model_dump_json().encode()
        request = HttpRequest("PUT", api_path("tokens", name), SOLVE_TIMEOUT_S, content, {"tenant": tenant})
        return self._ask(api.NewToken, request)

    def remove_token(self, name: str, *, tenant: str | None = None) -> None:
        self._transport.send(
            HttpRequest("DELETE", api_path("tokens", name), SOLVE_TIMEOUT_S, query={"tenant": tenant})
        )
