"""Puts the application together, and serves it."""

import contextlib
import functools
import socket
from collections.abc import Iterator

import uvicorn
from fastapi import FastAPI
from starlette.types import ASGIApp

from tasuki.control.http import openapi, problems
from tasuki.control.http.connections import BoundedConnection, NewGrpcConnection
from tasuki.control.http.context import ServerContext
from tasuki.control.http.metrics import Timed
from tasuki.control.http.routes import ROUTERS
from tasuki.control.http.short_cuts import ShortCuts


def create_app(server: ServerContext) -> ASGIApp:
    # FastAPI's own documentation pages load their scripts from outside.
    app = FastAPI(
        docs_url=None,
        redoc_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.server = server
    app.openapi = functools.cache(lambda: openapi.describe(app))  # type: ignore[method-assign]
    problems.install(app)
    for router in ROUTERS:
        app.include_router(router)
    return Timed(ShortCuts(app), server.metrics)


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """An orchestrator is built to be killed, so a signal needs no orderly shutdown."""
        yield


async def serve(server: ServerContext, new_grpc_connection: NewGrpcConnection) -> None:
    directory = server.settings.directory
    address, tls = directory.orchestrators[server.settings.name], directory.tls
    config = uvicorn.Config(
        create_app(server),
        host=address.host,
        port=address.port,
        http=functools.partial(BoundedConnection, new_grpc_connection=new_grpc_connection),  # type: ignore[arg-type]
        ws="none",
        lifespan="off",
        proxy_headers=False,
        server_header=False,
        access_log=False,
        log_config=None,
        ssl_certfile=tls.certificate if tls else None,
        ssl_keyfile=tls.key if tls else None,
    )
    config.load()
    if config.ssl:  # gRPC insists on h2. A browser offers both, and must get the first.
        config.ssl.set_alpn_protocols(["http/1.1", "h2"])
    # Without TLS, the supervisor keeps the port from other users while no orchestrator has it.
    listener = socket.create_server(
        (address.host, address.port), family=address.family, backlog=config.backlog, reuse_port=tls is None
    )
    await _Server(config).serve([listener])
