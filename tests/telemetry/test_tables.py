import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.errors import InputError
from sparsefed.operations.inventory import read_cells
from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH, normalize_name


def read_table(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return read_cells(path, {"device_id": ("serial",), "site": ()})


@pytest.mark.parametrize(
    "content",
    [
        "device_id,site\na,North\nb,South",
        "\ufeffdevice_id,site\r\na,North\r\nb,South\r\n",
        "device_id,site\ra,North\rb,South\r",
        "sep=;\nDevice ID;SITE\na;North\nb;South\n",
        "DeviceId\tSite\na\tNorth\nb\tSouth\n",
        "device\u00a0id,site\na,North\u00a0\nb,South\n",
        "serial | site\na | North\nb | South\n",
        'Inventory, by site\n\n"device-id", "site"\n"a", "North"\n\n,\nb,South,,\n',
        "# exported\ndevice_id,site\na,North\n# moved, in May\ndevice_id,site\nb,South\n",
    ],
)
def test_ordinary_forms_give_the_same_table(tmp_path, content):
    rows = read_table(tmp_path / "table.csv", content)
    assert [cells for _, cells in rows] == [["a", "North"], ["b", "South"]]


def test_rows_keep_their_line_numbers_and_text(tmp_path):
    content = 'Title\ndevice_id,site\n\na#1,"Prague; 2nd floor, east"\n007,x\n'
    rows = read_table(tmp_path / "table.csv", content)
    assert rows == [(4, ["a#1", "Prague; 2nd floor, east"]), (5, ["007", "x"])]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("\n\n", "the file is empty"),
        ("a,North\n", "no header row names the columns 'device_id', 'site'"),
        ("device_id,site,Site\n", "2 columns 'site'"),
        ("device_id,site\na,North,East\n", "line 2 has 3 cells, but the header has 2"),
        ('device_id,site\na,"North\nb,South\n', "line 2: .* check its quotes"),
        ("device_id,site\na,Plzeň\n".encode("cp1250"), "line 2 is not UTF-8"),
        ("device_id,site\n" + "a" * (MAXIMUM_LINE_LENGTH + 1), "line 2 exceeds"),
    ],
    ids=["empty", "no_header", "duplicate", "extra_cell", "open_quote", "encoding", "long_line"],
)
def test_errors_name_the_cause(tmp_path, content, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path / "table.csv", content)


@given(st.text())
def test_normalize_name_is_idempotent(name):
    assert normalize_name(normalize_name(name)) == normalize_name(name)
