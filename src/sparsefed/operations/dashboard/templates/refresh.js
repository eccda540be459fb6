// Replaces only <main>: a reload would discard the search text, the focus and the scroll position.
const WARNING_MILLISECONDS = 5000;
const TIMEOUT_MILLISECONDS = 60000;
const UNAUTHORIZED = 401;
const staleNotice = document.getElementById("stale");

function showNotice(title, text) {
  document.title = `sparsefed: ${title}`;
  staleNotice.textContent = text;
  staleNotice.hidden = false;
}

function markOutOfDate(reason) {
  const health = document.getElementById("health");
  health.className = "full unknown";
  health.querySelector("h2").textContent = "The state of training is unknown";
  showNotice("out of date", `This page is out of date: ${reason}. ` +
    "It keeps trying; every other node has the same dashboard.");
}

function listLinks(href) {
  return Array.from(document.querySelectorAll("main a")).filter(link => link.href === href);
}

function replaceContent(page) {
  const content = page.querySelector("main");
  const {scrollX, scrollY} = window;
  const offsets = Array.from(document.querySelectorAll(".table"), table => table.scrollLeft);
  const focused = document.activeElement;
  const focusIndex = listLinks(focused.href).indexOf(focused);
  document.querySelector("main").replaceWith(content);
  const links = focusIndex < 0 ? [] : listLinks(focused.href);
  (links[focusIndex] ?? links[0])?.focus({preventScroll: true});
  content.querySelectorAll(".table").forEach((table, index) => table.scrollLeft = offsets[index]);
  window.scrollTo(scrollX, scrollY);
  document.title = page.title;
  staleNotice.hidden = true;
}

async function refreshPage() {
  const warningTimer = setTimeout(markOutOfDate, WARNING_MILLISECONDS, "its node does not answer");
  try {
    // fetch() rejects a URL that has a user name, which a relative one would inherit.
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, {signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS)});
    const text = await response.text();
    if (response.status === UNAUTHORIZED) {
      document.querySelector("main").replaceChildren();
      showNotice("access denied", `Access denied: ${text}. Reload the page to log in again.`);
      return;
    }
    if (response.headers.get("Content-Type")?.startsWith("text/html")) {
      const page = new DOMParser().parseFromString(text, "text/html");
      if (!page.querySelector("#health")) throw new Error(`HTTP status ${response.status}`);
      replaceContent(page);
    } else {
      markOutOfDate(text);
    }
  } catch (error) {
    markOutOfDate(`its refresh failed (${error.message})`);
  } finally {
    clearTimeout(warningTimer);
  }
  scheduleRefresh();
}

function scheduleRefresh() {
  setTimeout(refreshPage, 1000 * document.querySelector("main").dataset.refreshSeconds);
}

scheduleRefresh();
