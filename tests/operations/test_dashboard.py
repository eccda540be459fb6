import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.operations.dashboard.charts import create_axis
from sparsefed.protocol.faults import DeviceFault
from tests.support.dashboard import (
    LOAD_ERRORS,
    PHONE_WIDTH,
    follow_link,
    list_row_names,
    open_dashboard,
    run_rounds,
    search_text,
    wait_for_text,
)
from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration

MARKUP = "<script>alert(1)</script>"


@pytest.fixture(params=[1280, PHONE_WIDTH])
def page(cluster, request):
    with open_dashboard(cluster, request.param) as dashboard_page:
        yield dashboard_page


def test_dashboard_shows_training_and_keeps_markup_as_text(cluster, page):
    device_id = f'"><img src=x>&site=#{MARKUP}'
    devices = cluster.enroll([(device_id, MARKUP, 128), ("b", "..", 512)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=80, regression_percent=90)

    wait_for_text(page, "#summary", "10.0%")
    wait_for_text(page, "#health", "Version 3")
    assert page.locator("main h2").first.inner_text() == "Training is healthy"
    figures = page.locator("#summary strong").all_inner_texts()
    assert figures == ["10.0%", "0.80", "2", "0%", "3", "1 of 1"]
    assert list_row_names(page, "#sites") == ["..", MARKUP]
    assert page.locator("#quality polyline").count() == 2
    assert page.locator("#updates rect").count() == 3

    follow_link(page, "#sites", MARKUP)
    follow_link(page, "#devices", device_id)
    wait_for_text(page, "#device", "acknowledged")
    search_text(page, MARKUP.upper())
    wait_for_text(page, "#devices h2", MARKUP)
    assert list_row_names(page, "main") == [MARKUP, device_id]
    search_text(page, "b")
    follow_link(page, "#device", "..")
    assert list_row_names(page, "#devices") == ["b"]
    page.goto(f"{page.url}&device={MARKUP}")
    wait_for_text(page, "#device", f"No device with the ID “{MARKUP}”")


def test_health_names_the_cause_and_links_to_a_silent_device(cluster, page):
    wait_for_text(page, "#health.critical", "No device is enrolled. Run 'sparsefed enroll'")
    devices = cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 256), ("c", "Lima", 512)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 1)
    wait_for_text(page, "#health", "Training is healthy")

    for _ in range(4):
        devices[2].check_in()
        cluster.start_next_round()
    wait_for_text(page, "#health.critical", "2 devices silent for an unknown reason, of 3")
    assert "Rounds end without a quorum" in page.locator("#health li").first.inner_text()
    follow_link(page, "#health", "No device checks in at the site Oslo.")
    follow_link(page, "#devices", "Silent 2")
    assert list_row_names(page, "#devices") == ["a", "b"]
    follow_link(page, "#devices", "b")
    wait_for_text(page, "#device", "It missed its check-in")

    run_rounds(cluster, devices, 1)
    wait_for_text(page, "#health", "Training is healthy")
    cluster.read_output("configure", "--quorum", 4)
    wait_for_text(page, "#health.critical", "The quorum is 4, but the fleet has 3 devices")
    cluster.read_output("pause")
    wait_for_text(page, "#health.warning", "Training is paused")


def test_health_names_the_rollback_of_a_bad_model(cluster, page):
    devices = cluster.enroll([(f"ap-{n}", "Oslo", 128) for n in range(6)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=95, regression_percent=120)
    wait_for_text(page, "#health.critical", "'sparsefed rollback 0'")
    wait_for_text(page, "#summary .bad", "-20.0%")
    cluster.read_output("rollback", 0)
    wait_for_text(page, "#health.warning", "Version 4 has rolled back")
    assert "sparsefed rollback" not in page.content() + cluster.read_output("status")


def test_health_names_the_last_good_version_of_a_bad_model(cluster, page):
    devices = cluster.enroll([(f"ap-{n}", "Oslo", 128) for n in range(6)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=75, regression_percent=95)
    wait_for_text(page, "#rounds", "confirmed as good is 1")
    run_rounds(cluster, devices, 1, error_percent=95, regression_percent=120)
    wait_for_text(page, "#health.critical", "'sparsefed rollback 1'")
    wait_for_text(page, "#summary .bad", "-20.0%")
    cluster.read_output("rollback", 1)
    wait_for_text(page, "#health.warning", "Version 5 has rolled back")
    assert "sparsefed rollback" not in page.content() + cluster.read_output("status")


def test_old_reports_and_over_budget_busy_and_quarantined_devices_are_marked(
    cluster, devices, page
):
    run_rounds(cluster, devices, 2)
    run_rounds(cluster, devices, 1, error_percent=80)
    run_rounds(cluster, devices, 2)
    while (reply := devices[0].check_in()).charged_bytes < 12_000:
        assert reply.parts
        devices[0].version = 0
    daily_bytes = round(reply.charged_bytes / 1.2)
    devices[1].check_in(can_train=False, faults=DeviceFault.BUSY.value)
    cluster.read_output("quarantine", "--device", "c")
    cluster.read_output("configure", "--site", "Oslo", "--daily-bytes", daily_bytes)

    wait_for_text(page, "#health", "1 device over budget")
    wait_for_text(page, "#summary", "measured 4 versions ago")
    assert page.locator("#summary .bad").inner_text() == "120%"
    expected_texts = {
        ("Over budget 1", "a"): [
            f"budget {daily_bytes:,} (over budget)",
            "version 1, 4 versions ago",
        ],
        ("Busy 1", "b"): ["Its busy signal was set"],
        ("Quarantined 1", "c"): ["An operator has quarantined it"],
    }
    for (condition, device_id), texts in expected_texts.items():
        follow_link(page, "#conditions", condition)
        assert list_row_names(page, "#devices") == [device_id]
        follow_link(page, "#devices", device_id)
        for text in texts:
            assert text in page.locator("#device").inner_text()
        follow_link(page, "header", "Overview")


def test_refresh_keeps_the_input_and_the_scroll_position(cluster, page):
    search_box = page.get_by_label("Site or device ID")
    search_box.press_sequentially("ap-")
    page.evaluate("window.scrollTo(0, 300)")
    cluster.enroll([("a", "Oslo", 128)])
    wait_for_text(page, "#sites", "Oslo")
    assert page.evaluate("window.scrollY") == 300
    page.keyboard.type("7")
    assert search_box.input_value() == "ap-7"


def test_page_names_the_lost_nodes_and_recovers(tmp_path):
    with (
        run_operated_cluster(tmp_path / "cluster", node_count=3) as cluster,
        open_dashboard(cluster, PHONE_WIDTH, expected_errors=LOAD_ERRORS) as page,
    ):
        first, *others = cluster.cluster.nodes.values()
        others[0].kill()
        wait_for_text(page, f"#nodes tr:has-text('{others[0].name}') td", "unreachable")
        others[1].kill()
        expected = f"no quorum: waiting for {others[0].name}, {others[1].name}"
        wait_for_text(page, "#health.critical", expected)
        assert page.reload().status == 503
        assert expected in page.locator("#health.critical").inner_text()
        first.kill()
        wait_for_text(page, "#stale:visible", "out of date")
        for node in (first, *others):
            node.start()
        wait_for_text(page, "#summary", "3 of 3")
        assert page.locator("#stale").is_hidden()


def test_outage_is_first_of_900_sites_and_every_list_has_pages(cluster, page):
    cluster.client.enroll_devices((f"ap-{n}", f"site-{n % 899}", 128) for n in range(39_999))
    [device] = cluster.enroll([("last", "Zürich", 128)])
    cluster.start_next_round()
    device.check_in()
    while cluster.read_status("--device", "last")["state"] != "silent":
        cluster.start_next_round()
    wait_for_text(page, "#sites tbody tr:first-child", "Zürich outage")
    assert "of 40,000 at 900 sites" in page.locator("#summary").inner_text()
    assert page.locator("#sites .table").evaluate("table => table.scrollWidth <= table.clientWidth")
    assert len(page.reload().body()) < 50_000

    follow_link(page, "#sites", "All 900 sites")
    names = list_row_names(page, "#sites")
    while page.get_by_role("link", name="Next").count():
        follow_link(page, "#sites", "Next")
        names += list_row_names(page, "#sites")
    assert len(set(names)) == len(names) == 900
    search_text(page, " zÜr")
    assert list_row_names(page, "main") == ["Zürich"]
    search_text(page, "P-3999")
    assert list_row_names(page, "main") == ["ap-3999", *(f"ap-3999{n}" for n in range(9))]
    search_text(page, "ap")
    follow_link(page, "#devices", "Next")
    assert "101 to 200 of 39,999" in page.locator("#devices .pager").inner_text()


def test_sites_are_found_by_pause_settings_and_plain_letters(cluster, page):
    names = {"istanbul": "İstanbul", "zurich": "Zürich", "sao paulo": "São Paulo", "lodz": "Łódź"}
    sites = [*names.values(), *(f"site-{n}" for n in range(20))]
    cluster.enroll([(f"{site} 1", site, 128) for site in sites])
    cluster.read_output("configure", "--site", "site-9", "--pause")
    cluster.read_output("configure", "--site", "Tromsø", "--daily-bytes", 5_000_000)

    wait_for_text(page, "#sites tbody tr:first-child", "site-9 paused")
    follow_link(page, "#health", "Training is paused at 1 site.")
    assert list_row_names(page, "#settings") == ["site-9", "Tromsø"]
    for text, name in names.items():
        search_text(page, text)
        assert list_row_names(page, "main") == [name, f"{name} 1"]
    search_text(page, "tromso")
    follow_link(page, "#sites", "Tromsø")
    assert "5,000,000" in page.locator("#site").inner_text()
    assert "5,000,000" in cluster.read_output("status", "--site", "Tromsø")
    assert cluster.read_output("status", "--sites").splitlines()[1].endswith("paused")


def list_word_positions(locator, words):
    """Return the left edge of each word as it is rendered."""
    script = """(element, words) => words.map(word => {
        const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
        while (!walker.nextNode().data.includes(word));
        const node = walker.currentNode, range = new Range();
        range.setStart(node, node.data.indexOf(word));
        range.setEnd(node, node.data.indexOf(word) + word.length);
        return range.getBoundingClientRect().left;
    })"""
    return locator.evaluate(script, words)


def test_long_and_right_to_left_names_stay_readable(cluster, page):
    long_name, arabic_name = "W" * 79, "دبي"
    devices = cluster.enroll([("a", long_name, 128), ("7", arabic_name, 256)])
    cluster.start_next_round()
    devices[1].check_in()
    for _ in range(4):
        devices[0].check_in()
        cluster.start_next_round()

    wait_for_text(page, "#sites", f"{arabic_name} outage")
    is_uncovered = """link => {
        link.scrollIntoView({block: "center"});
        const box = link.getClientRects()[0];
        return document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2) === link;
    }"""
    assert all(link.evaluate(is_uncovered) for link in page.locator("#sites td a").all())
    assert page.locator("#sites .table").evaluate("table => table.scrollWidth <= table.clientWidth")
    search_text(page, "7")
    positions = list_word_positions(
        page.locator("#device dd").first, ["7", arabic_name, "256", "MB"]
    )
    assert positions == sorted(positions)


def test_refresh_keeps_the_focus_on_a_link(cluster, devices, page):
    page.locator("#sites").get_by_role("link", name="Oslo").focus()
    cluster.enroll([("d", "Accra", 128)])
    wait_for_text(page, "#sites", "Accra")
    with page.expect_navigation():
        page.keyboard.press("Enter")
    assert list_row_names(page, "#devices") == ["a", "b"]


def test_invalid_query_is_refused_with_its_cause(cluster):
    with open_dashboard(cluster, PHONE_WIDTH, expected_errors=LOAD_ERRORS) as page:
        url = page.url
        pages = [("page", value) for value in ("0", "-1", "x", "1.5", "9" * 30)]
        for name, value in [*pages, ("condition", MARKUP), ("view", "base")]:
            assert page.goto(f"{url}?{name}={value}").status == 400
            wait_for_text(page, "#error", f"The {name} '{value}' is not")
        follow_link(page, "#error", "Open the overview.")
        for query in ("search=x", "site=x", "condition=silent&page=9", "view=sites&page=9"):
            assert page.goto(f"{url}?{query}").status == 200
            wait_for_text(page, "main", "No matches.")


@given(st.integers(0, 10**6), st.integers(0, 10**6))
def test_axis_covers_its_range_with_few_ticks(low, length):
    axis = create_axis(low, low + length, minimum_step=1)
    assert 0 <= axis.get_position(low) <= axis.get_position(low + length) <= 100
    assert 2 <= len(axis.ticks) <= 6


def test_names_that_differ_only_in_spaces_look_different(cluster, page):
    names = ["New  York", "New York"]
    cluster.enroll([(name, name, 128) for name in names])
    wait_for_text(page, "#sites", "York")
    assert list_row_names(page, "#sites") == names
    search_text(page, "york")
    assert list_row_names(page, "#devices") == names


def test_links_are_large_enough_for_a_finger(cluster, devices):
    with open_dashboard(cluster, PHONE_WIDTH) as page:
        links = page.locator("header nav a, #conditions a").all()
        assert min(link.bounding_box()["height"] for link in links) >= 44


def test_version_tile_has_more_updates_than_the_quorum(cluster, devices, page):
    for device in devices:
        device.contribute()
    wait_for_text(page, "#summary", "next: 3 updates, quorum 2")
