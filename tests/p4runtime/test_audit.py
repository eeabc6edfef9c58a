"""The audit trail says who has written to a deployment, and a token's role who may."""

import grpc
import pytest

from tasuki import api
from tests.p4runtime.test_truthfulness import HOST
from tests.support.p4runtime import DELETE, INSERT, MODIFY
from tests.support.waiting import eventually


def test_each_author_of_writes_is_listed_once_for_a_burst_and_not_for_a_rejected_write(rig, new_switch):
    token = rig.add_tenant("acme", vni := rig.vni())
    switch = new_switch("acme.audited", vni)

    def authors() -> list[str]:
        events = rig.client.events(deployment=switch.name, audited=True)
        return [event.author for event in events if event.kind == "written"]

    controller = switch.primary(token=token)
    assert controller.write((DELETE, HOST)) == ["NOT_FOUND"] and authors() == []
    for verb in (INSERT, MODIFY, MODIFY):
        assert controller.write((verb, HOST)) == ["OK"]
    rig.client.write(switch.name, delete=rig.client.entries(switch.name).table_entries)
    eventually(lambda: "operator" in authors())
    assert authors() == ["acme", "operator"]


def test_a_named_token_keeps_to_its_role_and_its_stream_ends_when_it_expires(rig, new_switch):
    rig.add_tenant("acme", vni := rig.vni())
    switch = new_switch("acme.audited", vni)

    def token(name: str, **wanted) -> str:
        return rig.client.add_token(name, api.TokenRequest(**wanted), tenant="acme").token

    reader, scraper = (switch.controller(token=token(role, role=role)) for role in ("read", "metrics"))
    assert reader.get_pipeline()
    for forbidden in (
        scraper.get_pipeline,
        reader.set_pipeline,
        lambda: switch.primary(token=token("r", role="read")),
    ):
        with pytest.raises(grpc.RpcError) as raised:
            forbidden()
        assert raised.value.code() is grpc.StatusCode.PERMISSION_DENIED
    controller = switch.primary(token=token("brief", lifetime_s=10))
    assert controller.write((INSERT, HOST)) == ["OK"]
    eventually(lambda: rig.client.events(kinds=["written"])[-1].author == "acme/brief")
    with pytest.raises(grpc.RpcError) as raised:
        controller.receive()
    assert raised.value.code() is grpc.StatusCode.UNAUTHENTICATED
