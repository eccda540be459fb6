"""Plants defects in a copy of the product, to show that the checks can fail."""

import shutil
from pathlib import Path
from typing import NamedTuple

import sparsefed


class Defect(NamedTuple):
    expected_check: str
    module_path: str
    appended_code: str


DEFECTS = {
    "drop_updates": Defect(
        "check_sums",
        "coordinator/leader/merge.py",
        "from msgspec.structs import replace\n"
        "_read = Merge._read_payloads\n"
        "Merge._read_payloads = lambda self, blobs, segments: _read(self, blobs, {\n"
        "    key: replace(item, updates=[u for u in item.updates if u.digest[0] % 64])\n"
        "    for key, item in segments.items()\n"
        "})",
    ),
    "drop_partial_sums": Defect(
        "check_sums",
        "coordinator/state/partial_sums.py",
        "PartialSum.add_to = lambda self, sums: None",
    ),
    "lose_master_weights": Defect(
        "check_weights",
        "coordinator/leader/master.py",
        "_load = load_master\n"
        "async def load_master(*arguments):\n"
        "    model = await _load(*arguments)\n"
        "    model._state.master[:] = model._state.lattice\n"
        "    return model",
    ),
    "charge_retries": Defect(
        "check_charges", "coordinator/gateway/ledger.py", "is_repeat = lambda record, number: False"
    ),
    "undercount_wire_bytes": Defect(
        "check_wire_bytes",
        "device/meter.py",
        "_settle = WireMeter.commit_bytes\n"
        "WireMeter.commit_bytes = lambda self, size, *rest: _settle(self, size // 4, *rest)",
    ),
    "lose_refused_mass": Defect(
        "check_mass",
        "device/state/updates.py",
        "_record = UpdateStore.record_verdict\n"
        "UpdateStore.record_verdict = lambda self, _, n: _record(self, Verdict.ACKNOWLEDGED, n)",
    ),
    "restore_other_weights": Defect(
        "check_rollbacks",
        "coordinator/leader/master.py",
        "_roll_back = MasterModel.roll_back\n"
        "MasterModel.roll_back = lambda self, lattice: _roll_back(self, lattice // 2)",
    ),
    "ignore_quorum": Defect(
        "check_quorums",
        "coordinator/leader/rounds.py",
        # The recorder cannot read a version below the added model's minimum update count.
        "_count = count_updates\ncount_updates = lambda segments: 10**6 * (_count(segments) >= 4)",
    ),
    "ignore_site_pins": Defect(
        "check_assignments",
        "coordinator/rollouts/assignment.py",
        "find_pin = lambda record, site: record.pins.get(FLEET_PIN)",
    ),
    "serve_the_head": Defect(
        "check_switches",
        "device/serving/served_model.py",
        "ServedModel._find_held = lambda self, *versions: self._head.published_version",
    ),
    "reuse_serving_numbers": Defect(
        "check_servings",
        "device/serving/served_model.py",
        "ServedModel.version = property(lambda self: self.published_version)",
    ),
    "pin_undone_versions": Defect(
        "check_undone_versions",
        "coordinator/rollouts/changes.py",
        "async def is_version_undone(*arguments):\n    return False",
    ),
    "ignore_minimum_count": Defect(
        "check_minimum_counts",
        "coordinator/leader/master.py",
        "import msgspec\n"
        "_apply = MasterModel.apply_version\n"
        "MasterModel.apply_version = lambda self, merge, plan: _apply(\n"
        "    self, merge, msgspec.structs.replace(plan, minimum_update_count=0)\n"
        ")",
    ),
    "ignore_shares": Defect(
        "check_shares",
        "coordinator/gateway/shares.py",
        "_has_contact_today = lambda context, record, model_id: False",
    ),
    "send_unshared_reports": Defect(
        "check_sharing",
        "device/privacy/guard.py",
        "import dataclasses\n"
        "_restrict = PrivacyGuard.restrict_check_in\n"
        "PrivacyGuard.restrict_check_in = lambda *arguments: dataclasses.replace(\n"
        "    _restrict(*arguments), interval_seconds=300\n"
        ")",
    ),
    "send_exact_error": Defect(
        "check_privacy", "device/reporter.py", "Reporter._measure_errors = lambda self: _Errors(73)"
    ),
}


def copy_defective_product(directory: Path, defect_names: list[str]) -> None:
    """Write a package with the named defects. `directory` belongs on PYTHONPATH."""
    package = shutil.copytree(Path(sparsefed.__file__).parent, directory / "sparsefed")
    for defect in map(DEFECTS.__getitem__, defect_names):
        with (package / defect.module_path).open("a") as file:
            file.write(f"\n\n{defect.appended_code}\n")
