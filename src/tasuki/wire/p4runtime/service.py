"""The gRPC service: its methods, election ids, credentials, and which status means what."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from finsy.proto import p4r
from grpclib.const import Cardinality, Status
from h2.connection import H2Connection

from tasuki.errors import (
    ConflictError,
    ForbiddenError,
    InputError,
    NotFoundError,
    TasukiError,
    UnavailableError,
)
from tasuki.wire.keyring import Keyring

API_VERSION = "1.4.1"
_BEARER = "Bearer "
AUTHORIZATION = "authorization"

# Each end of a connection remembers how its last calls ended, to excuse late frames. The default of
# 65,536 calls takes 7 MB, and grpclib offers no other way to its connections.
H2Connection.MAX_CLOSED_STREAMS = 256


class Method(NamedTuple):
    name: str
    cardinality: Cardinality
    request: Any
    response: Any
    service: str = "p4.v1.P4Runtime"

    @property
    def path(self) -> str:
        return f"/{self.service}/{self.name}"


WRITE = Method("Write", Cardinality.UNARY_UNARY, p4r.WriteRequest, p4r.WriteResponse)
READ = Method("Read", Cardinality.UNARY_STREAM, p4r.ReadRequest, p4r.ReadResponse)
SET_PIPELINE = Method(
    "SetForwardingPipelineConfig",
    Cardinality.UNARY_UNARY,
    p4r.SetForwardingPipelineConfigRequest,
    p4r.SetForwardingPipelineConfigResponse,
)
GET_PIPELINE = Method(
    "GetForwardingPipelineConfig",
    Cardinality.UNARY_UNARY,
    p4r.GetForwardingPipelineConfigRequest,
    p4r.GetForwardingPipelineConfigResponse,
)
STREAM = Method(
    "StreamChannel", Cardinality.STREAM_STREAM, p4r.StreamMessageRequest, p4r.StreamMessageResponse
)
CAPABILITIES = Method(
    "Capabilities", Cardinality.UNARY_UNARY, p4r.CapabilitiesRequest, p4r.CapabilitiesResponse
)

_STATUSES: Mapping[type[TasukiError], Status] = {
    InputError: Status.INVALID_ARGUMENT,
    NotFoundError: Status.NOT_FOUND,
    ForbiddenError: Status.PERMISSION_DENIED,
    ConflictError: Status.FAILED_PRECONDITION,
}


class ElectionId(NamedTuple):
    """The leader's epoch, and the number that the leader gave this handing of the node to a controller."""

    epoch: int
    assignment: int

    @classmethod
    def decode(cls, message: p4r.Uint128) -> "ElectionId":
        return cls(message.high, message.low)

    def encode(self) -> p4r.Uint128:
        return p4r.Uint128(high=self.epoch, low=self.assignment)


CREDENTIAL_URL = "tasuki/credential"
"""On a stream, a controller's new credential. From a node, the request for one."""


def credential(keyring: Keyring, node: str) -> dict[str, str]:
    """Return the metadata with which a call is allowed to change this one node."""
    return {AUTHORIZATION: _BEARER + keyring.prove(b"p4runtime", node.encode()).hex()}


def secrets_proved(authorization: str, keyring: Keyring, node: str) -> tuple[bytes, ...]:
    """Return the secret that a credential for this node was made with, if it is accepted."""
    try:
        proof = bytes.fromhex(authorization.removeprefix(_BEARER))
    except ValueError:
        return ()
    return keyring.proved_by(proof, b"p4runtime", node.encode())


def status_of(error: TasukiError) -> Status:
    return next((code for kind, code in _STATUSES.items() if isinstance(error, kind)), Status.UNAVAILABLE)


def error_of(status: Status, message: str) -> TasukiError:
    return next((kind for kind, code in _STATUSES.items() if code is status), UnavailableError)(message)
