from sparsefed.operations.backup.transfer import create_backup, restore_backup
from tests.support.injection import inject_patch
from tests.support.patches.short_retention import shorten_retention
from tests.support.polling import wait_until
from tests.support.scripted_fleet import run_fleet


def test_archived_versions_pass_the_audit_and_survive_a_repair_and_a_restore(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, shorten_retention)
    with run_fleet(tmp_path, device_count=2, quorum=2, node_count=3) as fleet:
        cluster, client, nodes = fleet.cluster, fleet.client, list(fleet.cluster.nodes.values())

        def has_archive(node):
            return any(node.data_directory.glob("blobs/archive.0.*"))

        def replace_disks(nodes):
            for node in nodes:
                node.wipe_disk()
            cluster.start()
            cluster.wait_until_ready()

        for _ in range(17):
            for device in fleet.devices:
                device.contribute()
            fleet.finish_round()
        wait_until(lambda: all(map(has_archive, nodes)))
        result = fleet.run_audit()
        assert (result.violations, result.applied_count) == ([], 34)
        versions = client.list_versions()
        assert [record.version for record in versions] == list(range(1, 18))

        replace_disks(nodes[:1])
        assert has_archive(nodes[0])

        create_backup(client, tmp_path / "backup")
        replace_disks(nodes)
        restore_backup(client, tmp_path / "backup")
        assert client.list_versions() == versions
        assert client.rollback(9) == 18
