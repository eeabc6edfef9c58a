"""Puts the application together, and serves it."""

import asyncio
import contextlib
import functools
import json
import socket
from collections.abc import Iterator

import uvicorn
from fastapi import FastAPI, Response
from starlette.types import ASGIApp

from tasuki.control.http import openapi, problems
from tasuki.control.http.connections import MOST_CONNECTIONS, BoundedConnection, NewGrpcConnection
from tasuki.control.http.context import ServerContext
from tasuki.control.http.metrics import Timed
from tasuki.control.http.routes import ROUTERS
from tasuki.control.http.short_cuts import ShortCuts
from tasuki.wire.listener import Listener
from tasuki.wire.peers import Origin


def create_app(server: ServerContext) -> ASGIApp:
    # FastAPI's own documentation pages load their scripts from outside.
    app = FastAPI(
        openapi_url=None,
        docs_url=None,
        redoc_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.server = server
    app.openapi = functools.cache(lambda: openapi.describe(app))  # type: ignore[method-assign]
    encoded = functools.cache(lambda: json.dumps(app.openapi()).encode())

    @app.get("/openapi.json", include_in_schema=False)
    async def describe_api() -> Response:
        """Serve the cached OpenAPI document.

        The route needs no token, so it must be cheap. FastAPI's own route would encode the document each
        time.
        """
        return Response(encoded(), media_type="application/json")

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
    new_protocol = functools.partial(BoundedConnection, new_grpc_connection=new_grpc_connection)
    config = uvicorn.Config(
        create_app(server),
        host=address.host,
        port=address.port,
        http=new_protocol,  # type: ignore[arg-type]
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
    http = _Server(config)
    new_connection = functools.partial(
        new_protocol, config=config, server_state=http.server_state, app_state={}
    )

    async def take_on(connection: socket.socket, _: Origin) -> None:
        await asyncio.get_running_loop().connect_accepted_socket(new_connection, connection, ssl=config.ssl)

    # The event loop would accept one connection in each round, and any number of handshakes of TLS.
    with contextlib.closing(Listener([listener], take_on, most_strangers=MOST_CONNECTIONS)):
        await http.serve([])
