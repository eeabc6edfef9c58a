import os
import subprocess
import sys

HEAVY = {"numpy", "ortools", "fastapi", "grpclib", "finsy", "httpx", "pydantic", "structlog", "scipy"}


def test_help_imports_nothing_heavy():
    code = "import sys, tasuki.cli; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True)
    assert not HEAVY & set(loaded.stdout.split())


def test_wrong_usage_exits_with_2():
    done = subprocess.run([sys.executable, "-m", "tasuki", "no-such-command"], capture_output=True, text=True)
    assert done.returncode == 2
    assert "no-such-command" in done.stderr


def test_output_is_utf8_whatever_the_locale(tmp_path):
    command = [sys.executable, "-m", "tasuki", "fabric", "clos", "--out", "a→b.json"]
    environment = os.environ | {"PYTHONIOENCODING": "latin-1"}
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, check=True)
    assert "a→b.json" in done.stdout.decode()
