"""In whatever order machines take their steps and restart, each accepts what the others show."""

import itertools
from random import Random

import httpx
import pytest

from tasuki.cluster.agent import check_software
from tasuki.cluster.layout import rotation
from tasuki.cluster.layout.machines import draft_cluster, with_new_secrets
from tasuki.errors import ConflictError
from tasuki.workload import clos

HOSTS = dict.fromkeys("abc", "127.0.0.1")
OLD = draft_cluster(clos(pods=1, racks=1, planes=1, spines=1), HOSTS, control_hosts={}, first_port=7400)
NEW = with_new_secrets(OLD)


@pytest.mark.parametrize("seed", range(20))
def test_any_two_machines_can_always_talk_and_all_end_with_only_the_new_secrets(seed):
    random, running, reported = Random(seed), dict.fromkeys(HOSTS, OLD), {}
    while any(each != NEW for each in running.values()):
        name = random.choice("abc")
        match random.choice(["is given the file", "reports", "hears", "restarts"]):
            case "is given the file":
                running[name] = rotation.begin(running[name], NEW)
            case "reports":
                reported[name] = running[name].labels()
            case "hears":
                running[name] = rotation.advance(running[name], reported)
            case "restarts":
                running[name] = rotation.resumed(random.choice([OLD, NEW]), running[name])
        for one, other in itertools.permutations(running.values(), 2):
            assert one.secret in other.keys().secrets
            assert one.operator_token in other.keys().operator_tokens
            assert one.authority in other.authorities()


def test_a_file_that_does_not_follow_the_one_in_use_is_refused():
    with pytest.raises(ConflictError, match="not made"):
        rotation.begin(OLD, with_new_secrets(NEW))
    with pytest.raises(ConflictError, match="not made"):
        rotation.begin(NEW, OLD)
    with pytest.raises(ConflictError, match="yet to end"):
        rotation.begin(rotation.begin(OLD, NEW), with_new_secrets(OLD))


def test_machines_that_were_given_different_files_go_no_further():
    one, other = rotation.begin(OLD, NEW), rotation.begin(OLD, with_new_secrets(OLD))
    assert rotation.advance(one, {"a": one.labels(), "b": one.labels(), "c": other.labels()}) == one


@pytest.mark.parametrize("left_at", [OLD, rotation.begin(OLD, NEW), NEW])
def test_a_folder_from_before_several_rotations_catches_up_with_the_present_file(left_at):
    present = with_new_secrets(with_new_secrets(NEW))
    returned = rotation.resumed(present, left_at)
    for _ in range(2):
        reported = dict.fromkeys("ab", present.labels()) | {"c": returned.labels()}
        returned = rotation.advance(returned, reported)
    assert returned == present


def test_a_start_with_a_file_that_is_too_new_is_undone_by_one_with_the_right_file():
    assert rotation.resumed(OLD, rotation.resumed(with_new_secrets(NEW), OLD)).labels() == OLD.labels()


async def test_a_supervisor_whose_token_has_ended_asks_with_the_new_one():
    def leader(request):
        is_known = request.headers["Authorization"] == f"Bearer {NEW.operator_token}"
        return httpx.Response(204 if is_known else 401)

    async with httpx.AsyncClient(transport=httpx.MockTransport(leader)) as client:
        assert await check_software(client, rotation.resumed(NEW, OLD), "c")


def test_a_rotation_ends_without_a_machine_that_is_off_and_that_machine_catches_up():
    running = rotation.begin(OLD, NEW)
    for _ in range(2):
        running = rotation.advance(running, dict.fromkeys("ab", running.labels()), off={"c"})
    assert running == NEW
    returned = rotation.resumed(NEW, OLD)
    for _ in range(2):
        returned = rotation.advance(returned, dict.fromkeys("ab", NEW.labels()) | {"c": returned.labels()})
    assert returned == NEW


@pytest.mark.parametrize("steps_taken", [1, 2])
def test_a_rotation_that_is_held_up_ends_the_old_token_for_good_and_then_goes_on(steps_taken):
    running = rotation.begin(OLD, NEW)
    for _ in range(steps_taken - 1):
        running = rotation.advance(running, dict.fromkeys(HOSTS, running.labels()))
    assert rotation.end_old_token(running, OLD.labels()) == running
    running = rotation.resumed(OLD, rotation.end_old_token(running, running.labels()))
    assert set(running.keys().secrets) == {OLD.secret, NEW.secret}
    for _ in range(2):
        assert set(running.keys().operator_tokens) == {NEW.operator_token}
        running = rotation.advance(running, dict.fromkeys(HOSTS, running.labels()))
    assert running == NEW


def test_a_machine_that_returns_drops_its_token_as_soon_as_it_hears_of_the_end():
    returned = rotation.resumed(NEW, OLD)
    assert returned.keys().token_numbers == (1, 2)
    assert rotation.follow_stored_token(returned, OLD.secrets_number) == returned
    told = rotation.follow_stored_token(returned, NEW.secrets_number)
    assert (told.operator_token, told.keys().token_numbers) == (NEW.operator_token, (2, 2))
