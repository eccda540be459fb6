"""Drives the dashboard in a browser."""

from contextlib import contextmanager

from tests.support.browser import is_scrollable_horizontally, open_page
from tests.support.polling import wait_until

PHONE_WIDTH = 390
LOAD_ERRORS = ("Failed to load resource",)


@contextmanager
def open_dashboard(cluster, width, **options):
    """Yield a page that shows the overview to a viewer. Its timers follow `page.clock`."""
    token = cluster.read_output("token", "create", "--name", "noc", "--role", "viewer").strip()
    url = f"https://{cluster.config.nodes[0].operator_address}/"
    credentials = {"username": "noc", "password": token}
    # The browser does not have the cluster's authority. The other tests verify the certificate.
    with open_page(http_credentials=credentials, ignore_https_errors=True, **options) as (
        page,
        urls,
    ):
        page.set_viewport_size({"width": width, "height": 800})
        install_clock(page)
        page.goto(url)
        yield page
    assert all(requested.startswith(url) for requested in urls)


def install_clock(page):
    page.clock.install()
    page.open_requests = requests = set()
    page.on("request", lambda request: requests.add(request))
    for event in ("requestfinished", "requestfailed"):
        page.on(event, lambda request: requests.discard(request))
    page.on("load", lambda _: requests.clear())


def wait_for_text(page, selector, text):
    """Let the page refresh itself until `selector` has `text`."""

    def has_text():
        if not page.open_requests:  # Their timeouts follow the same clock.
            page.clock.fast_forward(30_000)
        return page.locator(selector, has_text=text).count()

    wait_until(has_text)
    assert not is_scrollable_horizontally(page)
    assert page.locator("main script, img").count() == 0


def follow_link(page, selector, name):
    with page.expect_navigation():
        page.locator(selector).get_by_role("link", name=name, exact=True).first.click()
    assert not is_scrollable_horizontally(page)


def search_text(page, text):
    page.get_by_label("Site or device ID").fill(text)
    with page.expect_navigation():
        page.get_by_role("button").click()


def list_row_names(page, selector):
    return page.locator(f"{selector} td:first-child a").all_inner_texts()


def run_rounds(cluster, devices, round_count, **fields):
    for _ in range(round_count):
        for device in devices:
            device.contribute(**fields)
        cluster.start_next_round()
