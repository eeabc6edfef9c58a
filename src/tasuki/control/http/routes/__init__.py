"""The API's routes, by subject. A router's route class says who may call its routes."""

from tasuki.control.http.routes import (
    cluster,
    deployments,
    entries,
    fabric,
    hardware,
    machines,
    maintenance,
    page,
    programs,
    recovering,
    submissions,
    tenants,
    tokens,
)

ROUTERS = (
    deployments.router,
    submissions.router,
    submissions.plans_router,
    entries.router,
    programs.router,
    recovering.router,
    recovering.operator_router,
    maintenance.router,
    fabric.router,
    fabric.operator_router,
    hardware.router,
    machines.router,
    cluster.router,
    cluster.operator_router,
    cluster.open_router,
    tenants.router,
    tokens.router,
    page.guarded_router,
    page.router,
)
