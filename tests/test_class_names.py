"""A class's name means one thing in all of Tasuki, so that a reader or a search finds just that class."""

import ast
from collections import defaultdict
from pathlib import Path

import tasuki

ROOT = Path(tasuki.__file__).parent
PUBLISHED = {
    "Demand",
    "Deployment",
    "Endpoint",
    "Entries",
    "Fabric",
    "Link",
    "Maintenance",
    "Port",
    "Reason",
    "Refusal",
    "Register",
    "Route",
    "Segment",
    "Switch",
    "SwitchModel",
    "Tenant",
    "Version",
}
"""Each also names the API's document of the same thing, such as `api.Fabric`, which users rely on."""


def test_no_two_classes_share_a_name():
    files = defaultdict(list)
    for file in sorted(ROOT.rglob("*.py")):
        path = file.relative_to(ROOT)
        if "examples" in path.parts:
            continue
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ClassDef):
                is_published = path.parts[0] == "api" and node.name in PUBLISHED
                files[f"api.{node.name}" if is_published else node.name].append(str(path))
    assert {name: paths for name, paths in files.items() if len(paths) > 1} == {}
    assert files.keys() >= PUBLISHED | {f"api.{name}" for name in PUBLISHED}
