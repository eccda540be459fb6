import pytest

from sparsefed.errors import InputError
from sparsefed.simulation.scenario.definition import Scenario, load_scenario
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry
from tests.support.telemetry_files import write_telemetry_file

DAY = 86_400


@pytest.fixture
def load_text(tmp_path):
    def load(text):
        path = tmp_path / "scenario.toml"
        path.write_text(text, encoding="utf-8")
        return load_scenario(path)

    return load


@pytest.fixture
def telemetry_directory(tmp_path):
    directory = tmp_path / "files"
    directory.mkdir()
    for index, name in enumerate(["b.csv", "a.CSV", "c.csv"]):
        write_telemetry_file(directory / name, generate_telemetry(1, index, 0, day_count=2 + index))
    (directory / "._a.csv").write_bytes(b"\0")
    return directory


def test_empty_file_gives_the_defaults(load_text):
    assert load_text("") == load_scenario(None) == Scenario()


def test_every_table_is_read(load_text):
    scenario = load_text("""
        days = 3
        fleet = { device_count = 60, tier_shares = { 128 = 0.5, 512 = 0.5 }, events = [
            { at_day = 1.0, kind = "outage", site_share = 0.2, duration_days = 0.5 } ] }
        rounds = { cohort_size = 50, quorum = 30 }
        training = { preset = "stc", recipe = { step_count = 5 } }
        telemetry = { horizon_steps = 6 }
        [cluster]
        node_count = 3
        [[cluster.faults]]
        at_day = 0.5
        kind = "wipe_disk"
        target = "leader"
        phase = "merge"
    """)
    assert scenario.fleet.tier_shares == {128: 0.5, 512: 0.5}
    assert scenario.fleet.events[0].duration_days == 0.5
    assert scenario.rounds.quorum == 30
    assert scenario.training.get_recipe().step_count == 5
    assert scenario.telemetry.horizon_steps == 6
    assert scenario.cluster.faults[0].phase == "merge"


def test_letter_case_hyphens_and_quoted_numbers_change_nothing(load_text):
    clean = load_text('[fleet]\ndevice_count = 10\n[training]\npreset = "stc"\n')
    typed = load_text('\ufeff[Fleet]\r\nDevice-Count = "10"\r\n[TRAINING]\r\npreset = " STC"')
    assert typed == clean
    assert clean.fleet.site_count == 10


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("fleet.devices = 3", "unknown field `devices` - at `fleet`"),
        ("days = 0", "`days`"),
        ("days = nan", "`days`"),
        ("days = inf", "`days`"),
        ("days = 1,5", "line 1"),
        ("days = 1\nDays = 2", "'Days' repeats 'days'"),
        ("fleet.device_count = 2.5", "fleet.device_count"),
        ("fleet.device_count = true", "fleet.device_count"),
        ("fleet.availability = 85", "fleet.availability"),
        ("fleet.tier_shares = { 64 = 1.0 }", "tier_shares has the tier 64"),
        ("fleet.tier_shares = { 128 = 0.5 }", "tier_shares must add up to 1"),
        ("fleet.site_count = 401", "fleet.site_count 401 exceeds"),
        ("fleet.events = [{ at_day = 1, kind = 'outage' }]", "duration_days"),
        ("fleet.events = [{ at_day = 3, kind = 'wipe' }]", r"events\[0\].at_day 3 is after"),
        ("model.parameter_count = 14999", "model.parameter_count"),
        ("rounds = { cohort_size = 5, quorum = 6 }", "quorum 6 exceeds cohort_size 5"),
        ("rounds.quorum = 401", "rounds.quorum 401 exceeds"),
        ("training.preset = 'best'", "'best' - at `training.preset`"),
        ("training.recipe.steps = 1", "training.recipe.*`steps`"),
        ("telemetry.test_share = 1", "telemetry.test_share"),
        ("telemetry.directory = 'absent'", "telemetry.directory .*absent is not a directory"),
        ("telemetry.time_zone = 'Mars'", "time_zone 'Mars'"),
        ("telemetry.date_order = 'sideways'", "telemetry.date_order"),
        ("telemetry.time_zones = 'UTC'", "unknown field `time_zones`"),
        ("telemetry.interval_seconds = 0", "interval_seconds must be positive"),
        ("telemetry.interval_seconds = 60", "interval_seconds .* needs directory"),
        ("cluster.faults = [{ at_day = 1, kind = 'wipe_disk' }]", "node_count of at least 3"),
        ("cluster.faults = [{ at_day = 1, kind = 'kill', target = 'follower' }]", "node_count"),
    ],
)
def test_invalid_scenario_names_the_key(load_text, text, message):
    with pytest.raises(InputError, match=f"scenario.toml: .*{message}"):
        load_text(text)


def test_generated_run_ends_where_the_test_period_starts(load_text):
    fleet = FleetTelemetry(
        load_text("days = 3\ntelemetry = { history_days = 5, test_share = 0.2 }")
    )
    assert fleet.run_start_time == START_TIME + 5 * DAY
    assert fleet.test_start_time == START_TIME + 8 * DAY
    assert fleet.load_device(0, 0).row_count == 10 * 288


def test_generator_names_an_unknown_column(load_text):
    with pytest.raises(InputError, match=r"telemetry\.feature_columns names 'rssi'"):
        FleetTelemetry(load_text("telemetry.feature_columns = ['rssi']"))


@pytest.mark.usefixtures("telemetry_directory")
def test_directory_defines_the_fleet_and_its_time_span(load_text):
    scenario = load_text("[telemetry]\ndirectory = 'files'\nfeature_columns = ['Client Count']")
    fleet = FleetTelemetry(scenario)
    assert (scenario.fleet.device_count, scenario.fleet.site_count) == (3, 3)
    assert fleet.device_ids == ["a", "b", "c"]
    assert fleet.feature_columns == ("client_count", "downlink_mbps")
    assert fleet.test_start_time == START_TIME + 0.75 * (4 * DAY - 300)
    assert fleet.run_start_time == fleet.test_start_time - 2 * DAY
    assert fleet.load_device(0, 0).row_count == 3 * 288


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("days = 3.1", "days = 3.1 exceeds the 3.00 days"),
        ("fleet.device_count = 4", "device_count 4 exceeds the 3 files"),
        ("telemetry.target_column = 'load'", "a.CSV: line 1: the header has no column 'load'"),
    ],
)
@pytest.mark.usefixtures("telemetry_directory")
def test_scenario_that_does_not_fit_the_files(load_text, text, message):
    with pytest.raises(InputError, match=message):
        FleetTelemetry(load_text(f"telemetry.directory = 'files'\n{text}"))


def test_files_with_different_intervals_need_interval_seconds(load_text, telemetry_directory):
    rows = "".join(f"{START_TIME + 600 * row},1,1\n" for row in range(10))
    (telemetry_directory / "d.csv").write_text("timestamp,downlink_mbps,client_count\n" + rows)
    text = "[telemetry]\ndirectory = 'files'\n"
    with pytest.raises(InputError, match=r"d\.csv has a row every 600 s.*interval_seconds"):
        FleetTelemetry(load_text(text))
    assert FleetTelemetry(load_text(text + "interval_seconds = 600")).interval_seconds == 600


def test_file_from_an_unset_clock_is_named(load_text, telemetry_directory):
    rows = "timestamp,downlink_mbps,client_count\n0,1,1\n300,1,1\n"
    (telemetry_directory / "d.csv").write_text(rows)
    with pytest.raises(InputError, match=r"d\.csv ends at 1970-01-01T00:05:00Z"):
        FleetTelemetry(load_text("telemetry.directory = 'files'"))


def test_large_directory_is_validated_in_worker_processes(load_text, tmp_path):
    padding = "x" * 10_000
    rows = "".join(f"{START_TIME + 300 * row},{row % 7},{padding}\n" for row in range(900))
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("timestamp,downlink_mbps,comment\n" + rows)
    scenario = load_text("telemetry.directory = '.'")
    assert FleetTelemetry(scenario).load_device(1, 0).row_count == 900
    (tmp_path / "b.csv").write_text("timestamp,downlink_mbps,comment\n" + rows + "soon,1,x\n")
    with pytest.raises(InputError, match=r"b\.csv: line 902: timestamp 'soon'"):
        FleetTelemetry(scenario)


def test_file_that_moves_the_run_before_the_others_is_named(load_text, telemetry_directory):
    times = [START_TIME + 300 * row - 90 * DAY * (row < 400) for row in range(800)]
    rows = "".join(f"{time},1,1\n" for time in times)
    (telemetry_directory / "d.csv").write_text("timestamp,downlink_mbps,client_count\n" + rows)
    with pytest.raises(InputError, match=r"most files have no row .*d\.csv ends"):
        FleetTelemetry(load_text("telemetry.directory = 'files'"))


def test_overrides_replace_and_add_dotted_keys(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("days = 3\nFleet = { Device-Count = 60, availability = 0.5 }")
    overrides = [
        "fleet.device_count=1_000",
        "training.preset=STC",
        "training.recipe.step_count = 5",
        "fleet.events=[{ at_day = 1, kind = 'reboot' }]",
        "seed=4",
        "seed=5",
    ]
    scenario = load_scenario(path, overrides)
    assert (scenario.days, scenario.seed, scenario.training.preset) == (3, 5, "stc")
    assert (scenario.fleet.device_count, scenario.fleet.availability) == (1000, 0.5)
    assert scenario.training.get_recipe().step_count == 5
    assert scenario.fleet.events[0].kind == "reboot"


def test_path_of_an_override_is_relative_to_the_working_directory(telemetry_directory, monkeypatch):
    path = telemetry_directory / "scenario.toml"
    path.write_text("")
    monkeypatch.chdir(telemetry_directory.parent)
    for scenario_path in (path, None):
        scenario = load_scenario(scenario_path, ["telemetry.directory=files"])
        assert scenario.telemetry.directory == str(telemetry_directory)
        assert scenario.fleet.device_count == 3


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("days", "is not KEY=VALUE"),
        ("days=", "is not KEY=VALUE"),
        ("fleet..availability=1", "is not KEY=VALUE"),
        ("fleet.devices=5", "unknown field `devices`"),
        ("fleet.availability=2", "at `fleet.availability`"),
        ("fleet.events=[{", "not valid TOML"),
        ("seed.value=1", "seed is not a table"),
        ("days=\udcff", "is not UTF-8"),
    ],
)
def test_invalid_override_is_named(override, message):
    with pytest.raises(InputError, match=message) as error:
        load_scenario(None, ["seed=2", override])
    assert override in str(error.value)
