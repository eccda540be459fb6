"""No operator request takes effect after a later change, whichever route it has."""

import dataclasses
import json
import secrets
from contextlib import nullcontext
from functools import partial

import pytest
from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import create_operator_client
from sparsefed.cluster.node.membership import ADD_NODE_PATH, MEMBERSHIP_PATH, REMOVE_NODE_PATH
from sparsefed.cluster.rotation.certificate_route import CERTIFICATES_PATH, PROGRESS_PATH
from sparsefed.cluster.rotation.progress import RotationProgress, RotationStep
from sparsefed.cluster.rotation.staging import StagedRotation
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.operations.access.messages import (
    CLUSTER_SECRET_PATH,
    OPERATOR_TOKEN_PATH,
    REVOKE_TOKEN_PATH,
    TOKENS_PATH,
    SecretRotation,
    TokenRequest,
)
from sparsefed.operations.access.tokens import generate_next_token
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.operations.changes.requests import replace_model, undo_replacement, update_site
from tests.support.backups import lose_all_disks
from tests.support.held_requests import abandon_request, hold_request, lose_response
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.route_list import save_operator_routes
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

CASES = {}
"""By route. A case returns the held command, the later one, and a check that this one holds."""

ROUTES_WITHOUT_CHANGES = {
    "POST /v1/devices/status",
    "POST /v1/devices/records",
    "POST /v1/backups/{id}/blobs",
    "POST /v1/backups/{id}/devices",
    "PUT /v1/backups/{id}",  # It only delays garbage collection, for a limited time.
    "POST /v1/simulation/finish-window",  # It names the window that it ends.
}
RESTORE_ROUTES = [
    "POST /v1/restore/begin",
    "POST /v1/restore/{id}/blobs",
    "POST /v1/restore/{id}/entries",
    "POST /v1/restore/{id}/records",
    "POST /v1/restore/finish",
]


def register_case(route):
    return partial(CASES.setdefault, route)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("request_order")
    with pytest.MonkeyPatch.context() as patch:
        inject_patch(patch, directory, save_operator_routes, str(directory / "routes.json"))
        with run_operated_cluster(directory / "cluster", node_count=3) as cluster:
            cluster.directory = directory
            cluster.start_next_round()
            yield cluster


def bind_request(method, path, body):
    return lambda client: client.request(method, path, body, object)


def bind_model(seed):
    manifest = dataclasses.replace(MANIFEST, seed=seed)
    return lambda client: replace_model(client, manifest, None, {}, True)


def enroll_device(client):
    (credential,) = client.enroll_devices([(secrets.token_hex(4), "Oslo", 128)])
    return credential.device_id


@register_case("PATCH /v1/settings")
def create_settings_case(cluster):
    return (
        lambda client: client.update_settings(quorum=5),
        lambda client: client.update_settings(quorum=2),
        lambda client: client.get_status().plan.quorum == 2,
    )


@register_case("PATCH /v1/sites")
def create_site_case(cluster):
    return (
        lambda client: update_site(client, "Lima", daily_bytes=9_000_000),
        lambda client: update_site(client, "Lima", daily_bytes=8_000_000),
        lambda client: client.get_status().sites["Lima"].daily_bytes == 8_000_000,
    )


@register_case("POST /v1/rollback")
def create_rollback_case(cluster):
    version = cluster.client.rollback(0)
    return (
        lambda client: client.rollback(0),
        lambda client: client.rollback(version),
        lambda client: client.get_status().version == version + 1,
    )


@register_case("PATCH /v1/tags")
def create_tag_case(cluster):
    return (
        lambda client: client.set_tag("stable", 0),
        lambda client: client.set_tag("stable", None),
        lambda client: not client.get_rollouts().tags,
    )


@register_case("PATCH /v1/pins")
def create_pin_case(cluster):
    return (
        lambda client: client.set_pin("Lima", 0),
        lambda client: client.set_pin("Lima", None),
        lambda client: not client.get_rollouts().pins,
    )


@register_case("PUT /v1/rollouts/gate")
def create_gate_case(cluster):
    return (
        lambda client: client.set_gate("on"),
        lambda client: client.set_gate("off"),
        lambda client: client.get_rollouts().gate == "off",
    )


@register_case("POST /v1/rollouts")
def create_rollout_case(cluster):
    return (
        lambda client: client.start_rollout(0, [1, 100]),
        lambda client: client.start_rollout(0, [100]),
        lambda client: client.get_rollouts().running is None,
    )


@register_case("PUT /v1/rollouts/decision")
def create_rollout_decision_case(cluster):
    cluster.client.start_rollout(0)
    return (
        lambda client: client.finish_rollout(is_promoted=True),
        lambda client: client.finish_rollout(is_promoted=False),
        lambda client: client.get_rollouts().history[-1].outcome == "aborted",
    )


@register_case("POST /v1/devices/enroll")
def create_enrollment_case(cluster):
    name = enroll_device(cluster.client)
    return (
        lambda client: client.enroll_devices([(name, "Oslo", 128)], replace_revoked=True),
        lambda client: client.revoke_devices([name]),
        lambda client: client.get_device(name).state == "revoked",
    )


@register_case("POST /v1/devices/erase")
def create_erasure_case(cluster):
    name = enroll_device(cluster.client)
    cluster.client.revoke_devices([name])
    return (
        lambda client: client.request("POST", "/v1/devices/erase", [name], object),
        lambda client: client.enroll_devices([(name, "Oslo", 128)], replace_revoked=True),
        lambda client: client.get_device(name).state != "revoked",
    )


@register_case("POST /v1/devices/revoke")
def create_revocation_case(cluster):
    name = enroll_device(cluster.client)
    cluster.client.revoke_devices([name])
    return (
        lambda client: client.revoke_devices([name]),
        lambda client: client.enroll_devices([(name, "Oslo", 128)], replace_revoked=True),
        lambda client: client.get_device(name).state != "revoked",
    )


@register_case("POST /v1/devices/quarantine")
def create_quarantine_case(cluster):
    name = enroll_device(cluster.client)
    return (
        lambda client: client.quarantine_devices([name]),
        lambda client: client.release_devices([name]),  # It changes no device record.
        lambda client: client.get_device(name).state != "quarantined",
    )


@register_case("POST /v1/devices/release")
def create_release_case(cluster):
    name = enroll_device(cluster.client)
    return (
        lambda client: client.release_devices([name]),
        lambda client: client.quarantine_devices([name]),
        lambda client: client.get_device(name).state == "quarantined",
    )


@register_case(f"POST {TOKENS_PATH}")
def create_token_case(cluster):
    return (
        bind_request("POST", TOKENS_PATH, TokenRequest("vera", "operator", bytes(32))),
        bind_request("POST", REVOKE_TOKEN_PATH, "vera"),
        lambda client: "vera" not in client.request("GET", TOKENS_PATH, None, dict),
    )


@register_case(f"POST {REVOKE_TOKEN_PATH}")
def create_token_revocation_case(cluster):
    return (
        bind_request("POST", REVOKE_TOKEN_PATH, "omar"),
        bind_request("POST", TOKENS_PATH, TokenRequest("omar", "viewer", bytes(32))),
        lambda client: "omar" in client.request("GET", TOKENS_PATH, None, dict),
    )


@register_case(f"PUT {OPERATOR_TOKEN_PATH}")
def create_operator_token_case(cluster):
    token = cluster.config.load_operator_token()

    def is_token_valid(_client):
        return cluster.send_request("GET", "/v1/status", f"Bearer {token}")[0] == 200

    return (
        bind_request("PUT", OPERATOR_TOKEN_PATH, generate_next_token(token)),
        bind_request("PUT", OPERATOR_TOKEN_PATH, token),
        is_token_valid,
    )


@register_case(f"PUT {CLUSTER_SECRET_PATH}")
def create_cluster_secret_case(cluster):
    secret = secrets.token_bytes(32)

    def has_no_overlap(client):
        wait_until(lambda: cluster.config.load_secret() == secret)
        expiry_time = cluster.config.load_secrets().retired[-1].expiry_time
        return expiry_time < client.get_status().time + 86_400

    return (
        bind_request("PUT", CLUSTER_SECRET_PATH, SecretRotation(secret, 30 * 86_400)),
        bind_request("PUT", CLUSTER_SECRET_PATH, SecretRotation(secret, 0)),
        has_no_overlap,
    )


@register_case("PUT /v1/model")
def create_model_case(cluster):
    seed = cluster.client.get_manifest().seed
    return bind_model(seed + 1), bind_model(seed), lambda client: client.get_manifest().seed == seed


def has_second_model(client):
    return "second" in client.get_status().model_names


@register_case("DELETE /v1/models/{name}")
def create_model_removal_case(cluster):
    return (
        lambda client: client.remove_model("second"),
        lambda client: client.add_model("second", MANIFEST, budget_share=0.1),
        has_second_model,
    )


@register_case("PUT /v1/models/{name}")
def create_model_addition_case(cluster):
    return (
        lambda client: client.add_model("second", MANIFEST, budget_share=0.1),
        lambda client: client.remove_model("second"),
        lambda client: not has_second_model(client),
    )


@register_case("PUT /v1/model/undo")
def create_undo_case(cluster):
    seed = cluster.client.get_manifest().seed + 1
    bind_model(seed)(cluster.client)
    cluster.cluster.wait_until_ready()
    return (
        lambda client: undo_replacement(client, {}, True),
        bind_model(seed),
        lambda client: client.get_manifest().seed == seed,
    )


def has_member(client, name):
    nodes = client.request("GET", MEMBERSHIP_PATH, None, dict)["nodes"]
    return any(node["name"] == name for node in nodes)


@register_case(f"POST {ADD_NODE_PATH}")
def create_addition_case(cluster):
    return (
        bind_request("POST", ADD_NODE_PATH, replace(create_local_node("added"), voter=False)),
        bind_request("POST", REMOVE_NODE_PATH, "added"),
        lambda client: not has_member(client, "added"),
    )


@register_case(f"POST {REMOVE_NODE_PATH}")
def create_removal_case(cluster):
    node, remove_node = create_local_node("spare"), bind_request("POST", REMOVE_NODE_PATH, "spare")

    def is_member_then_remove(client):
        membership = client.request("GET", MEMBERSHIP_PATH, None, dict)
        is_member = has_member(client, "spare") and not membership["leaving_names"]
        wait_until(lambda: remove_node(client) and not has_member(client, "spare"))
        return is_member

    add_node = bind_request("POST", ADD_NODE_PATH, replace(node, voter=False))
    return remove_node, add_node, is_member_then_remove


def create_preparation_case(route, cluster):
    """Two configuration directories prepare the same generation of certificates."""
    (rotation := StagedRotation(cluster.config)).add_listeners({"device"})
    update = rotation.create_update(cluster.config.nodes[0], RotationStep.WIDENING)
    held = rotation.get_progress()
    later = RotationProgress(held.generation, held.step, "0" * 64)
    rotation.abandon_keys()
    earlier = RotationProgress(held.generation - 1, RotationStep.FINISHED, "")

    def has_later_progress(client):
        return client.request("PUT", PROGRESS_PATH, earlier, RotationProgress) == later

    body = held if route == PROGRESS_PATH else replace(update, progress=held)
    return (
        bind_request("PUT", route, body),
        bind_request("PUT", PROGRESS_PATH, later),
        has_later_progress,
    )


for _path in (PROGRESS_PATH, CERTIFICATES_PATH):
    CASES[f"PUT {_path}"] = partial(create_preparation_case, _path)


@register_case("DELETE /v1/backups/{id}")
def create_backup_case(cluster):
    def rotate_and_back_up(client):
        client.request(
            "PUT", CLUSTER_SECRET_PATH, SecretRotation(secrets.token_bytes(32), 0), object
        )
        create_backup(client, cluster.directory / "later.backup")

    return (
        lambda client: create_backup(client, cluster.directory / "held.backup"),
        rotate_and_back_up,
        lambda client: not client.get_status().changes_since_backup,
    )


def test_later_change_stays_in_force_on_every_route(shared_cluster):
    routes = json.loads((shared_cluster.directory / "routes.json").read_text())
    changing_routes = {route for route in routes if not route.startswith(("GET ", "HEAD "))}
    assert changing_routes == {*CASES, *RESTORE_ROUTES, *ROUTES_WITHOUT_CHANGES}
    for route, create_case in CASES.items():
        run_held, run_later, is_later_in_force = create_case(shared_cluster)
        with create_operator_client(shared_cluster.config) as client:
            # A backup's file is complete before its last request, so that command succeeds.
            is_backup = "backups" in route
            with (
                hold_request(route, partial(run_later, shared_cluster.client)),
                nullcontext() if is_backup else pytest.raises(InputError, match="meanwhile"),
            ):
                run_held(client)
            assert is_later_in_force(client), route


@pytest.mark.parametrize("route", RESTORE_ROUTES)
def test_later_restore_stays_in_force(cluster, devices, tmp_path, route):
    cluster.client.rollback(0)
    create_backup(cluster.client, path := tmp_path / "backup")
    lose_all_disks(cluster)

    def restore_with_revocation():
        with cluster.create_client(0) as client:
            restore_backup(client, path, ["a"], {"quorum": 3})

    with hold_request(route, restore_with_revocation), pytest.raises(InputError):
        restore_backup(cluster.client, path, setting_changes={"quorum": 1})

    assert cluster.client.get_device("a").state == "revoked"
    assert cluster.client.get_status().plan.quorum == 3


def test_abandoned_request_fails_after_any_change_and_a_waiting_one_succeeds(cluster, devices):
    route, pause = "POST /v1/rollback", partial(cluster.read_output, "pause")
    with cluster.create_client(0) as client:
        deliver_request = abandon_request(route, partial(client.rollback, 0))
        pause()
        assert deliver_request() == 412
        assert client.get_status().version == 0
        with hold_request(route, pause):
            assert client.rollback(0) == 1


def test_changes_of_different_devices_do_not_outdate_each_other(cluster, devices):
    with cluster.create_client(0) as client:
        route, revoke_device = "POST /v1/devices/revoke", partial(client.revoke_devices, ["a"])
        deliver_request = abandon_request(route, revoke_device)
        cluster.client.quarantine_devices(["b"])
        assert deliver_request() == 200
    assert cluster.client.get_device("a").state == "revoked"


def test_retry_after_a_lost_response_does_not_revive_a_token(cluster):
    revoke_token = partial(cluster.read_output, "token", "revoke", "--name=vera")
    with lose_response(f"POST {TOKENS_PATH}", revoke_token):
        error = cluster.read_error("token", "create", "--name=vera", "--role=operator")
    assert "another command has changed 'token/vera'" in error
    assert cluster.read_output("token", "list") == ""


def test_retry_after_a_lost_response_takes_effect_once(cluster, devices):
    with lose_response("POST /v1/rollback", partial(cluster.read_output, "pause")):
        assert cluster.client.rollback(0) == 1
    assert cluster.client.get_status().version == 1


def test_request_from_before_a_restore_is_refused(cluster, devices, tmp_path):
    create_backup(cluster.client, path := tmp_path / "backup")
    with cluster.create_client(0) as client:
        revoke_device = partial(client.revoke_devices, ["a"])
        deliver_request = abandon_request("POST /v1/devices/revoke", revoke_device)
        lose_all_disks(cluster)
        restore_backup(cluster.client, path)  # Its two steps get the numbers of the lost changes.
        assert deliver_request() == 409
    assert cluster.client.get_device("a").state != "revoked"


def test_rollback_without_the_header_is_refused_after_another_one(cluster, devices):
    cluster.client.rollback(0)
    cluster.client.rollback(1)
    body = json.dumps({"target_version": 0, "observed_version": 1})
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    status, _, text = cluster.send_request("POST", "/v1/rollback", authorization, body)
    assert (status, b"published version 2" in text) == (400, True)
    assert cluster.client.get_status().version == 2
