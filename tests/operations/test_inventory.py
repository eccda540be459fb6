from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.errors import InputError
from sparsefed.operations.enrollment import InventoryRow, interleave_sites
from sparsefed.operations.enrollment_directory import get_directory_name
from sparsefed.operations.inventory import read_device_ids, read_factory_inventory, read_inventory

EXPECTED_ROWS = [InventoryRow("007", "Zürich", 128), InventoryRow("ap-2", "Oslo, HQ", 512)]


@pytest.fixture
def write_inventory(tmp_path):
    def write(content):
        path = tmp_path / "inventory.csv"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    return write


@pytest.mark.parametrize(
    "content",
    [
        'device_id,site,tier\n007,Zürich,128\nap-2,"Oslo, HQ",512\n',
        "\ufeffDevice ID;Site;Tier\r\n007;Zürich;128,0\r\nap-2;Oslo, HQ;512,00\r\n",
        'Name,Site,Memory\n007,Zürich,128\nap-2,"Oslo, HQ",512\n',
        ',AP name,site,tier\n0,007,Zürich,128\n# 1,old,x,128\n2,ap-2,"Oslo, HQ",512\n',
        "TIER\tSITE\tDEVICE_ID\n128 MB\tZürich\t007\n512mb\tOslo, HQ\tap-2",
        "Access points\n\nHostname|Location|Memory (MB)|Notes\n007|Zürich|128|\n|||\n"
        " ap-2 | Oslo, HQ | 512.0 |new\n007|Zürich|128|repeated\n",
    ],
)
def test_ordinary_forms_give_the_same_rows(write_inventory, content):
    assert read_inventory(write_inventory(content)) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "empty"),
        ("device_id,site,tier\n", "no devices"),
        ("device_id,site\na,b\n", "no header row names the columns"),
        ("device_id,site,tier\na,x,128\n,x,128\n", "line 3: device_id is empty"),
        ("device_id,site,tier\na,x\n", "line 2: tier is empty"),
        ("device_id,site,tier\na,x,1024\n", "line 2: tier '1024'"),
        ("device_id,site,tier\na,x,128.000\n", "line 2: tier '128.000'"),
        ("device_id,site,tier\na,x,128\na,x,256\n", "'a' is listed .* again"),
        (f"device_id,site,tier\n{'a' * 81},x,128\n", "line 2: device_id .* 80 bytes"),
        ("device_id,site,tier\na,x\x1b[2J,128\n", "line 2: site .* printable"),
        ("device_id,site,tier\na,Zürich,128\n".encode("latin-1"), "not UTF-8"),
    ],
)
def test_invalid_inventory_is_an_error_that_names_the_cause(write_inventory, content, message):
    with pytest.raises(InputError, match=message):
        read_inventory(write_inventory(content))


@pytest.mark.parametrize(
    ("read", "content"),
    [
        (read_factory_inventory, "a,x,128,{key}"),
        (read_inventory, "a,x,128,{key}"),
        (read_factory_inventory, "device_id,site,tier,factory_key\n{key},x,128,a"),
        (read_inventory, "device_id,site,tier,factory_key\na,x,{key},128"),
    ],
)
def test_error_quotes_no_factory_key(write_inventory, read, content):
    key = "0123456789abcdef"
    with pytest.raises(InputError) as error:
        read(write_inventory(content.format(key=key)))

    assert key not in str(error.value)


@pytest.mark.parametrize("read_file", [read_inventory, read_device_ids])
@pytest.mark.parametrize(
    ("first_cells", "message"),
    [
        (("device_id", "#ap-5"), "line 2: .*value or a comment"),
        (("device_id", "//ap-5"), "line 2: .*value or a comment"),
        (("device_id", "1.22334E+11"), "line 2: .*spreadsheet"),
        (("device_id", '"8,93901E+18"'), "line 2: .*spreadsheet"),
        (("device_id", "1.22334E11"), "line 2: .*spreadsheet"),
        (("device_id", "122334455667.0"), "line 2: .*spreadsheet"),
        (("device_id", "Err:502"), "line 2: .*spreadsheet"),
        (("rack,device_id", "1,#¡VALOR!"), "line 2: .*spreadsheet"),
        (("rack,device_id", "1,#NV"), "line 2: .*spreadsheet"),
        (("rack,device_id", "1,#REF!"), "line 2: .*spreadsheet"),
        (("device_id", "8939012345678910000"), "rounded .* 15 digits"),
        (("device_id", "1-Mar"), "line 2: .*spreadsheet"),
        (("device_id", "'007"), "line 2: .*spreadsheet"),
        (("device_id", '="007"'), "line 2: .*spreadsheet"),
        (("device_id", "nan"), "line 2: .*spreadsheet"),
        (("device_id", "% ap-5"), "line 2: .*value or a comment"),
        (("", "0"), "may be a row number"),
        (("Name,Host", "hall,ap-1"), "both 'Name' and 'Host'"),
    ],
)
def test_doubtful_id_is_refused(write_inventory, read_file, first_cells, message):
    with pytest.raises(InputError, match=message):
        read_file(write_inventory("{},site,tier\n{},oslo,256\n".format(*first_cells)))


@pytest.mark.parametrize("name", ["device_id", "", "Unnamed: 0"])
@pytest.mark.parametrize("device_id", ["ap-1", "0200e1234567", "8939012345678912340"])
def test_intact_id_is_read(write_inventory, name, device_id):
    path = write_inventory(f"{name},site,tier\n{device_id},oslo,256\n")
    assert read_inventory(path) == [InventoryRow(device_id, "oslo", 256)]
    assert read_device_ids(path) == [device_id]


def test_revocation_list_needs_only_device_ids(write_inventory):
    assert read_device_ids(write_inventory("Device ID\na\n\nb\na\n")) == ["a", "b"]


def test_interleaving_spreads_a_large_site_over_all_cohorts():
    site_sizes = {"large": 500} | {f"small-{index}": 10 for index in range(50)}
    rows = [
        InventoryRow(f"{site}/{index}", site, 128)
        for site, size in site_sizes.items()
        for index in range(size)
    ]
    ordered = interleave_sites(rows)
    assert sorted(ordered) == sorted(rows)
    for start in range(0, len(ordered), 100):
        counts = Counter(row.site for row in ordered[start : start + 100])
        assert counts == {site: size // 10 for site, size in site_sizes.items()}


@given(st.sets(st.text("./%2EFa", min_size=1, max_size=4), min_size=2))
def test_directory_names_are_distinct_and_stay_in_the_output_directory(device_ids):
    names = set(map(get_directory_name, device_ids))
    assert len(names) == len(device_ids)
    assert not any("/" in name or name.startswith(".") for name in names)


@pytest.mark.parametrize("name", ["Name", "AP name", "Host"])
def test_id_beside_a_name_is_ambiguous(tmp_path, name):
    path = tmp_path / "inventory.csv"
    path.write_text(f"{name},Site,ID,Memory\nap-hall,Oslo,31,256\n")
    for read_file in (read_inventory, read_device_ids):
        with pytest.raises(InputError, match=f"inventory.csv: .*'ID' and '{name}'.*device_id"):
            read_file(path)


@pytest.mark.parametrize("header", ["device_id,ID", "hostname,ID", "ID,Rack"])
def test_unambiguous_id_column_is_used(tmp_path, header):
    path = tmp_path / "inventory.csv"
    path.write_text(f"{header},Site name,Memory\nap-hall,31,Oslo,256\n")
    assert [row.device_id for row in read_inventory(path)] == read_device_ids(path) == ["ap-hall"]


@pytest.mark.parametrize("header", ["name,hostname", "Device Name,Host Name", "device,name"])
def test_two_possible_id_columns_are_refused(tmp_path, header):
    (path := tmp_path / "inventory.csv").write_text(f"{header},site,ram\nap-1,OpenWrt,oslo,256\n")
    for read in (read_inventory, read_device_ids):
        with pytest.raises(InputError, match="may identify a device; rename the intended column"):
            read(path)


def test_one_name_for_several_units_is_refused(tmp_path):
    rows = "MAC Address,site,tier\nOpenWrt,0a:01,oslo,256\nOpenWrt,0a:02,oslo,256\n"
    (path := tmp_path / "inventory.csv").write_text("hostname," + rows)
    with pytest.raises(InputError, match="line 3: 'OpenWrt' has another 'MAC Address'"):
        read_inventory(path)
    path.write_text("device_id," + rows)
    assert read_device_ids(path) == ["OpenWrt"]


@pytest.mark.parametrize("marker", ["# ", ""])
def test_later_header_with_another_order_is_refused(tmp_path, marker):
    first_part = f"{marker}device_id,site,tier\nap-1,oslo,256\n# device_id, site, tier\n"
    (path := tmp_path / "inventory.csv").write_text(first_part)
    assert read_device_ids(path) == ["ap-1"]
    path.write_text(f"{first_part}{marker}site,device_id,tier\nlima,ap-2,256\n")
    for read in (read_inventory, read_device_ids):
        with pytest.raises(InputError, match="line 4: this header has another order of columns"):
            read(path)


@pytest.mark.parametrize("column", ["Ethernet MAC", "base_mac_address", "S/N", "AP Serial Number"])
def test_other_spellings_of_a_hardware_id_tell_units_apart(tmp_path, column):
    rows = "OpenWrt,0a01,oslo,256\nOpenWrt,0a02,oslo,256\n"
    (path := tmp_path / "inventory.csv").write_text(f"hostname,{column},site,tier\n{rows}")
    with pytest.raises(InputError, match=f"line 3: 'OpenWrt' has another '{column}'"):
        read_inventory(path)
