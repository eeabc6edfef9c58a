"""The audit trail says who has written to a deployment."""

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
