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
