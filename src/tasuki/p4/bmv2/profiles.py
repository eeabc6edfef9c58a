"""Reads a program's action profiles. No packet can tell them apart, so only controllers need them."""

from dataclasses import dataclass

from msgspec import Struct

from tasuki.p4.bmv2.schema import Name
from tasuki.p4.bmv2.unnamed import profile_name
from tasuki.p4.faults import Document, decode
from tasuki.p4.limits import MAX_SIZE


@dataclass(frozen=True, slots=True)
class ActionProfile:
    """An action profile, whose members `max_size` bounds. Only a profile with a selector has groups."""

    name: str
    tables: tuple[str, ...]
    max_size: int
    has_selector: bool


class _TableWithProfile(Struct):
    name: Name
    type: str | None = None
    action_profile: Name | None = None


class _DeclaredProfile(Struct):
    name: Name
    max_size: int = 1024
    kept_name: Name | None = None


class _PipelineWithProfiles(Struct):
    tables: list[_TableWithProfile] = []
    action_profiles: list[_DeclaredProfile] = []


class _ProgramWithProfiles(Struct):
    pipelines: list[_PipelineWithProfiles] = []


def load_profiles(document: Document) -> tuple[ActionProfile, ...]:
    """Return the profiles that some table uses."""
    return tuple(profiles_by_json_name(document).values())


def profiles_by_json_name(document: Document) -> dict[str, ActionProfile]:
    """Commands and CRCs call an unnamed profile by p4c's name for it, which is not the profile's `name`."""
    profiles = {}
    for pipeline in decode(document, _ProgramWithProfiles).pipelines:
        for profile in pipeline.action_profiles:
            tables = [table for table in pipeline.tables if table.action_profile == profile.name]
            if tables:
                names = tuple(table.name for table in tables)
                has_selector = all(table.type == "indirect_ws" for table in tables)
                max_size = min(max(profile.max_size, 0), MAX_SIZE)
                name = profile.kept_name or profile_name(profile.name, names)
                profiles[profile.name] = ActionProfile(name, names, max_size, has_selector)
    return profiles
