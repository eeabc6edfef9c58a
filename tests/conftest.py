import resource


def pytest_configure():
    """Allow as many open files as `tasuki up` does. The usual 1,024 are too few for nodes in one process."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
