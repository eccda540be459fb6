// Replaces only <main>: a reload would discard the search text, the focus and the scroll position.
const TIMEOUT_MILLISECONDS = 60000;
const staleNotice = document.getElementById("stale");

async function replaceContent() {
  // fetch() rejects a URL that has a user name, which a relative one would inherit.
  const url = location.origin + location.pathname + location.search;
  const response = await fetch(url, {signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS)});
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const content = page.querySelector("main[data-refresh-seconds]");
  if (!content) throw new Error(`HTTP status ${response.status}`);
  const {scrollX, scrollY} = window;
  const offsets = Array.from(document.querySelectorAll(".table"), table => table.scrollLeft);
  document.querySelector("main").replaceWith(content);
  document.title = page.title;
  content.querySelectorAll(".table").forEach((table, index) => table.scrollLeft = offsets[index]);
  window.scrollTo(scrollX, scrollY);
}

async function refreshPage() {
  try {
    await replaceContent();
    staleNotice.hidden = true;
  } catch (error) {
    staleNotice.textContent = `This page is out of date: its refresh failed (${error.message}). ` +
      "It keeps trying; every other node has the same dashboard.";
    staleNotice.hidden = false;
  }
  scheduleRefresh();
}

function scheduleRefresh() {
  setTimeout(refreshPage, 1000 * document.querySelector("main").dataset.refreshSeconds);
}

scheduleRefresh();
