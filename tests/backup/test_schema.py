from sparsefed.coordinator.devices import keys as device_keys
from sparsefed.coordinator.fleet import keys as fleet_keys
from sparsefed.coordinator.models import keys as model_keys
from sparsefed.coordinator.models.keys import HEAD_KEY
from sparsefed.coordinator.models.records import Head, Replacement, Rollback, StoredModel
from sparsefed.coordinator.state import records, schema
from sparsefed.storage.blobs import BlobPointer


def test_every_key_has_a_row():
    names = vars(records) | vars(device_keys) | vars(fleet_keys) | vars(model_keys)
    keys = [value for name, value in names.items() if name.endswith(("_KEY", "_PREFIX"))]

    assert HEAD_KEY in keys
    assert [key for key in keys if schema.find_schema(key) is None] == []


def test_every_key_with_pointers_is_in_a_group_that_repair_reads():
    groups = {row.group for key, row in schema.SCHEMA.items() if schema.can_hold_pointers(key)}

    assert groups == {schema.SnapshotGroup.HEAD, schema.SnapshotGroup.VERSIONS}
    assert not any("/" in key for key in schema.list_keys(schema.SnapshotGroup.HEAD))


def test_nested_pointers_are_found():
    pointer = BlobPointer(f"initial_weights/0/{0:032}", 1)
    replacement = Replacement(StoredModel(0, b"", b"", pointer), {})
    head = Head(rollback=Rollback(0, False, replacement))

    assert schema.list_pointers(HEAD_KEY, records.encode_value(head)) == [pointer]
    assert schema.list_pointers(HEAD_KEY, records.encode_value(Head())) == []
