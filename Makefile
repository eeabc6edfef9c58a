PYTHON ?= python3
BIN := .venv/bin
NATIVE := $(shell find src -name '*.[ch]')

.PHONY: install test lint demo lock

install: .venv/installed

.venv/dependencies: requirements.lock
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-deps --requirement requirements.lock
	touch $@

.venv/installed: .venv/dependencies pyproject.toml $(NATIVE)
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest --numprocesses auto --maxprocesses 8

demo: install
	$(BIN)/tasuki demo

# Pins whatever pyproject.toml has gained, and keeps the other pins.
lock: .venv/dependencies
	$(BIN)/pip install --quiet --editable '.[dev]'
	$(BIN)/pip freeze --all --exclude-editable --exclude pip > requirements.lock
