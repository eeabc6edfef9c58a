"""The API's description. FastAPI infers most of it, and this adds what happens around the routes."""

from typing import Any

from fastapi import FastAPI
from fastapi.openapi.utils import get_openapi
from pydantic.json_schema import models_json_schema

from tasuki import __version__, api

_REFERENCE = "#/components/schemas/{model}"
_OPEN_PATHS = ("/healthz", "/readyz")
_PROBLEMS = {
    "307": "Another orchestrator leads. Send the same request, with its token, to `Location`.",
    "400": "The body is not JSON.",
    "401": "The token is missing or unknown.",
    "403": "The token does not allow this.",
    "404": "There is no such thing, or it is another tenant's.",
    "408": "The body came too slowly.",
    "409": "A refusal, with `reasons`. Nothing has changed.",
    "412": "The state is not the one that the request counted on. Nothing has changed.",
    "413": "The body is too large.",
    "422": "Bad input. Nothing has changed.",
    "429": "A tenant's limit is reached. With `Retry-After`, waiting will help.",
    "503": "The outcome is unknown. Try again, with the same `Idempotency-Key`.",
}
_ONLY_WITH_A_BODY = ("400", "408", "409", "413")


def _unparsed_body(model: str) -> dict[str, Any]:
    """Describe the body of a route that does not parse it: it may have megabytes, and a worker reads it."""
    schema = {"$ref": _REFERENCE.format(model=model)}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}


DEPLOYMENT_BODY = _unparsed_body("DeploymentRequest")
PLANS_BODY = _unparsed_body("PlansRequest")
FABRIC_BODY = _unparsed_body("Fabric")
WRITE_BODY = _unparsed_body("WriteRequest")


def describe(app: FastAPI) -> dict[str, Any]:
    description = get_openapi(
        title="Tasuki",
        version=__version__,
        summary="Split P4 programs across a fabric of switches, and change them without losing a packet.",
        routes=app.routes,
        separate_input_output_schemas=False,
    )
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            operation["security"] = [] if path in _OPEN_PATHS else [{"token": []}]
            operation["responses"] |= {
                status: {"$ref": f"#/components/responses/{status}"}
                for status in _PROBLEMS
                if method != "get" or status not in _ONLY_WITH_A_BODY
            }
    _add_components(description["components"])
    return description


def _add_components(components: dict[str, Any]) -> None:
    _, added = models_json_schema(
        [
            (model, "validation")
            for model in (api.DeploymentRequest, api.PlansRequest, api.WriteRequest, api.Problem)
        ],
        ref_template=_REFERENCE,
    )
    schemas = components["schemas"] | added["$defs"]
    components["schemas"] = {name: schemas[name] for name in sorted(schemas) if "ValidationError" not in name}
    problem = {api.PROBLEM_MEDIA_TYPE: {"schema": {"$ref": _REFERENCE.format(model="Problem")}}}
    components["responses"] = {
        status: {"description": meaning, "content": problem} for status, meaning in _PROBLEMS.items()
    }
    components["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
