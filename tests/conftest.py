import os
import resource

import pytest

# Otherwise gRPC starts a thread in each fork of a process that has used it. A loader's fork closes that
# thread's descriptors, and the thread then aborts it.
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"


def pytest_configure():
    """Allow as many open files as `tasuki up` does. The usual 1,024 are too few for nodes in one process."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


@pytest.fixture(autouse=True, scope="session")
def own_cache_folder(tmp_path_factory):
    """Keep p4c's outputs out of the user's home."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield
