"""A version that can read a waiting message is kept, and no other version is taken for one."""

from dataclasses import replace

from tasuki.rollout import Deployment, State, version_key
from tasuki.rollout.model import history
from tasuki.rollout.model.count_records import Tally
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS, Version
from tasuki.rollout.model.message_forms import count_earlier_of_form, version_that_reads


def edited(forms: str, *, waiting: int) -> State:
    state, deployment = State(), Deployment("d", "d", "", 0, target=None)
    state.tallies["leaf"] = Tally(queued_digests={"d": waiting})
    for number, form in enumerate(forms, 1):
        earlier = count_earlier_of_form(state, "d", number, form)
        version = Version("d", number, "file", "me", 0, 0.0, message_form=form, earlier_of_its_form=earlier)
        state.versions[version_key("d", number)] = version
        history.forget_versions(state, replace(deployment, version=number))
    return state


def test_one_version_is_kept_for_each_form_while_messages_wait():
    forms = "aaabba" + "c" * 50
    state = edited(forms, waiting=1)
    assert len(state.versions) == KEPT_VERSIONS + 3
    assert [forms[version_that_reads(state, "d", n) - 1] for n in range(1, len(forms) + 1)] == list(forms)


def test_no_version_of_another_form_stands_in_for_one_that_is_forgotten():
    state = edited("aa" + "b" * 20, waiting=0)
    assert len(state.versions) == KEPT_VERSIONS
    assert [version_that_reads(state, "d", number) for number in (2, 3, 23)] == [None, 13, None]
