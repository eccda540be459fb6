"""Headless Chromium that records what a page requests and reports."""

import shutil
from contextlib import contextmanager

from playwright.sync_api import sync_playwright


@contextmanager
def open_page(expected_errors=(), environment=None, **context_options):
    """Yield a page and the list of URLs that it requests. Fail on any dialog or console error.

    `expected_errors` are the prefixes of console errors that a test provokes.
    """
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH; 'make test' installs it"
    requested_urls, problems = [], []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, env=environment)
        page = browser.new_page(viewport={"width": 1320, "height": 900}, **context_options)
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("dialog", lambda dialog: (problems.append(dialog.message), dialog.dismiss()))
        page.on("console", lambda entry: entry.type == "error" and problems.append(entry.text))
        yield page, requested_urls
    assert [problem for problem in problems if not problem.startswith(expected_errors)] == []


def is_scrollable_horizontally(page):
    return page.evaluate("document.documentElement.scrollWidth > window.innerWidth")
