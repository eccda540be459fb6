#!/usr/bin/env bash
# Installs the lowest version of each dependency that pyproject.toml allows into a temporary
# environment, and runs tests that use all of them. The agent allows a lower NumPy than the
# coordinator, so its tests follow with that one. Needs `make install`.
set -euo pipefail
cd "$(dirname "$0")/.."

environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
.venv/bin/python -m venv "$environment"
ln -s "$PWD/.venv/bin/etcd" "$environment/bin/"

{
    sed -En '/^dependencies/! s/.*"([a-z0-9-]+)(\[.*\])?>=([0-9.]+)".*/\1==\3/p' pyproject.toml
    grep -E '^(hypothesis|pytest)' requirements.lock
} > "$environment/constraints.txt"
"$environment/bin/pip" install --quiet --disable-pip-version-check --no-compile \
    --constraint "$environment/constraints.txt" \
    ".[coordinator]" hypothesis pytest pytest-asyncio pytest-timeout pytest-xdist

"$environment/bin/pytest" --numprocesses 2 --quiet -p no:cacheprovider \
    tests/compression tests/network \
    tests/cluster/test_etcd_recovery.py::test_running_voter_stops_for_a_cold_start_when_the_others_restart \
    tests/operations/test_access.py::test_each_credential_is_valid_only_for_its_routes \
    tests/operations/test_access.py::test_node_sends_no_session_ticket \
    tests/operations/test_control.py::test_export_holds_the_published_weights_of_each_width \
    tests/operations/test_status.py::test_diagnosis_names_the_cause \
    tests/simulation/test_simulate_command.py

agent_numpy=$(sed -En 's/^dependencies.*"numpy>=([0-9.]+)".*/numpy==\1/p' pyproject.toml)
"$environment/bin/pip" install --quiet --disable-pip-version-check --no-compile "$agent_numpy"
"$environment/bin/pytest" --numprocesses 2 --quiet -p no:cacheprovider --maximum-duration 3 \
    tests/compression tests/model/test_weights.py tests/samples/test_json_lines.py \
    tests/forecasting/test_{forecaster,guard}.py \
    tests/access_point/test_forecast_host.py tests/device/test_randomizer.py
"$environment/bin/pytest" --quiet -p no:cacheprovider \
    tests/device/test_command.py::test_device_trains_and_keeps_its_model_offline_after_a_kill
