"""The audit on several hosts. `ScriptedRun.run_audit` compares it with every single-host audit."""

import json
import shutil

import pytest

from sparsefed.cli.main import main
from tests.support.histories import ScriptedRun

PART_COUNT = 2


@pytest.fixture
def part_directories(tmp_path):
    """Two shards and four versions, of which version 3 lacks an update. No history remains."""
    shards = [ScriptedRun(tmp_path / f"shard-{i}", shard_index=i, shard_count=2) for i in range(2)]
    shards[1].claims = shards[0].claims
    for version in range(1, 5):
        updates = [shard.contribute_update(number) for number, shard in enumerate(shards)]
        shards[0].publish_version(updates[: 1 if version == 3 else 2], counted_updates=updates)
    directories = [tmp_path / f"host-{index}" for index in range(PART_COUNT)]
    for shard in shards:
        shard.finish_history()
        assert main(["audit", str(shard.directory), f"--split={PART_COUNT}"]) == 0
        for index, directory in enumerate(directories):
            (directory / shard.directory.name).mkdir(parents=True)
            shutil.copy(shard.directory / f"part-{index}.updates", directory / shard.directory.name)
        shutil.rmtree(shard.directory)
    return directories


def audit_parts(directories):
    return [main(["audit", str(path), f"--part={index}"]) for index, path in enumerate(directories)]


def merge_results(directory, capsys):
    capsys.readouterr()
    status = main(["audit", str(directory), "--merge", "--json"])
    return status, json.loads(capsys.readouterr().out)


def test_wrong_sum_is_found_by_its_part_and_in_the_merge(part_directories, tmp_path, capsys):
    assert audit_parts(part_directories) == [1, 0]
    status, result = merge_results(tmp_path, capsys)
    assert (status, result["gaps"], result["device_count"]) == (1, [], 2)
    assert (result["committed_version_count"], result["acknowledged_count"]) == (4, 8)
    (violation,) = result["violations"]
    assert violation["message"].startswith("version 3 has the sum digests")


def test_missing_part_is_a_gap(part_directories, tmp_path, capsys):
    assert main(["audit", str(part_directories[1]), "--part=1"]) == 0
    status, result = merge_results(tmp_path, capsys)
    assert (status, result["gaps"]) == (3, ["1 of 2 parts have no result, first part 0"])


def test_shard_that_one_part_lacks_is_a_gap(part_directories, tmp_path, capsys):
    shutil.rmtree(part_directories[0] / "shard-1")
    assert audit_parts(part_directories) == [3, 0]
    status, result = merge_results(tmp_path, capsys)
    assert (status, result["unverified_version_count"], result["device_count"]) == (3, 2, 2)
    assert "1 of 2 shards have no history, first shard 1" in result["gaps"]


def test_repeated_result_is_an_error(part_directories, tmp_path, capsys):
    audit_parts(part_directories)
    shutil.copy(part_directories[1] / "part-1.audit", tmp_path)
    assert main(["audit", str(tmp_path), "--merge"]) == 1
    assert "2 results are of part 1" in capsys.readouterr().err


def test_result_of_another_run_is_an_error(part_directories, run, tmp_path, capsys):
    run.finish_history()
    main(["audit", str(run.directory), f"--split={PART_COUNT}"])
    assert audit_parts([run.directory, part_directories[1]]) == [0, 0]
    assert main(["audit", str(tmp_path), "--merge"]) == 1
    assert "differ in part count or in the cluster's versions" in capsys.readouterr().err


def test_file_of_another_part_is_an_error(part_directories, capsys):
    first, second = (directory / "shard-1" for directory in part_directories)
    shutil.copy(first / "part-0.updates", second / "part-1.updates")
    assert main(["audit", str(part_directories[1]), "--part=1"]) == 1
    assert "part_index=0" in capsys.readouterr().err


def test_truncated_or_corrupt_file_is_an_error_and_not_a_violation(part_directories, capsys):
    path = part_directories[1] / "shard-0" / "part-1.updates"
    content = path.read_bytes()
    for index in [*range(0, len(content), 97), *range(len(content) - 24, len(content))]:
        flipped = content[:index] + bytes([content[index] ^ 4]) + content[index + 1 :]
        for damaged in (content[:index], flipped):
            path.write_bytes(damaged)
            assert main(["audit", str(part_directories[1]), "--part=1"]) == 1
            assert str(path) in capsys.readouterr().err


@pytest.mark.parametrize("part_count", [0, -1, 10**9])
def test_part_count_out_of_range_is_an_error(run, part_count, capsys):
    run.finish_history()
    assert main(["audit", str(run.directory), f"--split={part_count}"]) == 1
    assert "the part count must be 1 to 1,000" in capsys.readouterr().err
