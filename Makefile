PYTHON ?= python3
DIST ?= dist
BIN := .venv/bin
NATIVE := $(shell find src -name '*.[ch]')

.PHONY: install prerequisites etcd test lint sanitize demo wheels lock

# pip compiles no editable package. Where Python may not keep bytecode itself, each process would start slowly.
install: .venv/installed .venv/etcd-sought
	@$(BIN)/python -m compileall -q -j 0 src

# Says what to install, before a minute of downloads ends in a compiler's error.
lacks = { echo "Tasuki needs $(1). On Debian or Ubuntu: apt install $(2)" >&2; exit 1; }
prerequisites:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null || \
		$(call lacks,Python 3.11 or later (name one with PYTHON=...),python3)
	@$(PYTHON) -c 'import ensurepip, venv' 2>/dev/null || $(call lacks,Python's venv module,python3-venv)
	@test -f "$$($(PYTHON) -c 'import sysconfig; print(sysconfig.get_path("include"))')/Python.h" || \
		$(call lacks,Python's C headers,python3-dev)
	@echo '#include <stdlib.h>' | $(CC) -x c -fsyntax-only - 2>/dev/null || \
		$(call lacks,a C compiler,build-essential)

.venv/dependencies: requirements.lock
	@test -x $(BIN)/pip || $(MAKE) --no-print-directory prerequisites
	@echo "Installing the dependencies into .venv, which takes about a minute."
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-deps --requirement requirements.lock
	touch $@

.venv/installed: .venv/dependencies pyproject.toml $(NATIVE)
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	touch $@

# Only `--store etcd` needs it, so going without is no failure.
.venv/etcd-sought: | .venv/dependencies
	@command -v etcd >/dev/null || $(MAKE) --no-print-directory etcd || \
		echo "Going on without etcd. For '--store etcd', run 'make etcd' or put it on PATH."
	@touch $@

# Unpacks Debian's package, which needs no root. Where apt's lists are missing or stale, it fetches its own.
etcd: | .venv/dependencies
	@set -e; work=$$(mktemp -d); trap 'rm -rf "$$work"' EXIT; mkdir -p "$$work/lists/partial" "$$work/cache"; \
	apt="apt-get -qq -o APT::Sandbox::User=$$(id -un) -o Acquire::Retries=0 -o Acquire::http::Timeout=20"; \
	own="$$apt -o Dir::State::Lists=$$work/lists -o Dir::Cache=$$work/cache"; \
	(cd "$$work"; $$apt download etcd-server 2>/dev/null || { $$own update && $$own download etcd-server; }); \
	dpkg-deb --extract "$$work"/etcd-server_*.deb "$$work/root"; \
	install "$$work/root/usr/bin/etcd" $(BIN)/etcd

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# These tests only compute. Most others run a cluster of some forty processes, which needs over two cores.
COMPUTING := $(addprefix tests/,emulator/engine entries fabric forwarding model p4 place rollout simulator split stock workload)
CLUSTERS_AT_ONCE ?= $(shell $(PYTHON) -c 'import os; print(1 + len(os.sched_getaffinity(0)) * 2 // 5)')
PYTEST := OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --maxprocesses 24 --dist worksteal

test: lint
	$(PYTEST) --numprocesses auto $(COMPUTING); computed=$$?; \
		$(PYTEST) --numprocesses $(CLUSTERS_AT_ONCE) $(addprefix --ignore=,$(COMPUTING)) && exit $$computed

# Fuzzes the packet engine under AddressSanitizer and UndefinedBehaviorSanitizer, in a copy of the package.
FUZZ ?= 10
SANITIZED := build/sanitized
sanitize: install
	rm -rf $(SANITIZED) && mkdir -p $(SANITIZED) && cp -r src/tasuki $(SANITIZED)
	$(CC) -shared -fPIC -g -O1 -Wall -Wextra -Werror -fsanitize=address,undefined -fno-sanitize-recover=all \
		-I"$$($(BIN)/python -c 'import sysconfig; print(sysconfig.get_path("include"))')" \
		$(filter src/tasuki/emulator/engine/native/%.c,$(NATIVE)) -o $(SANITIZED)/tasuki/emulator/engine/_native.*.so
	LD_PRELOAD="$$($(CC) -print-file-name=libasan.so) $$($(CC) -print-file-name=libstdc++.so)" \
		ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc PYTHONPATH=$(SANITIZED) TASUKI_FUZZ=$(FUZZ) \
		$(BIN)/pytest --capture=sys --numprocesses auto --maxprocesses 4 --dist worksteal \
		tests/emulator/engine tests/emulator/datapath tests/emulator/node tests/emulator/traffic

# With STAY=1 the fabric stays up afterwards.
demo: install
	$(BIN)/tasuki demo $(if $(filter-out 0,$(STAY)),--stay)

# Builds dist/tasuki-*.whl, and dist/tasuki_client-*.whl for tenants who run no cluster.
wheels: .venv/dependencies
	$(BIN)/pip wheel --quiet --no-deps --no-build-isolation --wheel-dir $(DIST) . ./packages/client

# Pins whatever pyproject.toml has gained, and keeps the other pins.
lock: .venv/dependencies
	$(BIN)/pip install --quiet --editable '.[dev]'
	$(BIN)/pip freeze --all --exclude-editable --exclude pip > requirements.lock
