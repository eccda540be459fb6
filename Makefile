PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-compile \
	--constraint requirements.lock
# pip compiles on one core. Like it, ignore the files for other versions of Python.
COMPILE_PACKAGES := $(BIN)/python -m compileall -qq -j "$$(nproc)" .venv/lib 2>/dev/null || true
EMULATED_PYTHONS := .venv/emulated/arm64/python .venv/emulated/armhf/python

# The tests start thousands of interpreters, and each would compile the source again.
unexport PYTHONDONTWRITEBYTECODE

# A test runs several processes, and a node that waits for a core declares itself slow.
TEST_WORKER_COUNT ?= 16
PYTEST := $(BIN)/pytest --numprocesses "$$(((3 * $$(nproc) + 3) / 4))" \
	--maxprocesses $(TEST_WORKER_COUNT) --dist worksteal

.PHONY: install install-development demo lint test test-suite test-quick test-lowest-versions \
	test-virtual-radios lock

install: .venv/coordinator.stamp $(BIN)/etcd

# The downloads are independent, and mostly wait.
install-development:
	@$(MAKE) --silent --jobs 6 install .venv/development.stamp $(BIN)/prometheus $(BIN)/promtool \
		$(EMULATED_PYTHONS)
	@command -v chromium >/dev/null || scripts/install_system_packages.sh chromium fonts-dejavu-core
	@command -v certutil >/dev/null || scripts/install_system_packages.sh libnss3-tools

demo: install
	$(BIN)/sparsefed simulate scenarios/demo.toml --output-directory output/demo

lint: install-development
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/lint-imports --no-logo
	$(BIN)/mypy

test: lint
	$(PYTEST)

test-suite: install-development
	$(PYTEST)

# The agent with a real hostapd, in a virtual machine. tools/virtual_radios/run.sh lists its needs.
test-virtual-radios: install
	tools/virtual_radios/run.sh output/virtual-radios $(BIN)/python

test-quick: install-development
	$(PYTEST) -m "not integration" --maximum-duration 10

test-lowest-versions: install
	scripts/test_lowest_versions.sh

# Needs uv. Existing pins are kept; pass UV_FLAGS=--upgrade to renew them.
lock:
	uv pip compile pyproject.toml --quiet --all-extras --universal --python-version 3.11 \
		--custom-compile-command "make lock" --output-file requirements.lock $(UV_FLAGS)

$(BIN)/pip:
	@$(PYTHON) -c "import ensurepip" 2>/dev/null \
		|| scripts/install_system_packages.sh python3 python3-venv ca-certificates
	$(PYTHON) -m venv .venv

.venv/coordinator.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(PIP_INSTALL) --editable ".[coordinator]"
	@$(COMPILE_PACKAGES)
	@touch $@

.venv/development.stamp: .venv/coordinator.stamp
	$(PIP_INSTALL) --editable ".[coordinator,development]"
	@$(COMPILE_PACKAGES)
	@touch $@

$(BIN)/etcd: | $(BIN)/pip
	scripts/unpack_debian_program.sh $@ etcd-server

$(BIN)/prometheus: | $(BIN)/pip
	scripts/unpack_debian_program.sh $@ prometheus

# Debian 13 has a separate package for promtool.
$(BIN)/promtool: | $(BIN)/pip
	scripts/unpack_debian_program.sh $@ promtool prometheus

.venv/emulated/%/python: | $(BIN)/pip
	scripts/unpack_emulated_python.sh $(@D) $*
