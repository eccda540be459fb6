# Dashboard: health first, and a path to each device

## Problem

The first dashboard showed the same green "collecting" while every round aborted, had no link to any
device, and answered a lost quorum with one line of text that never refreshed.

## Finding the devices of a site

Records are stored by device number, so a site's silent devices need a scan of the fleet.

| Option | Cost | Result |
|---|---|---|
| Scan for each page | The whole scan for each click | Not built |
| Keys by site in the metadata | A migration; silence depends on the time, so it cannot be a key | Not built |
| Lists of IDs in the summary | About 70 bytes a device, also in every `/v1/fleet` response | Not built |
| Arrays that the existing scan fills | 6 bytes and the ID for each device | Chosen |

A page selects numbers from the arrays and reads only its 100 records, so its rows are current. The
search compares bytes in NumPy, so a text that is in every ID creates no object for each match.

Six pages, five loads each in Chromium, with 900 sites of enrolled devices that never checked in, on a
busy machine. No page exceeds 56 kB.

| Devices | Nodes | Load | First scan | Controller's RSS, before the scan and after the pages |
|---|---|---|---|---|
| 40,000 | 3 | 0.17 to 0.59 s | 0.9 s | 108 and 118 MiB |
| 1,000,000 | 1 | 0.07 to 0.48 s | 11.7 s | 101 and 128 MiB |

## Refresh

`<meta http-equiv="refresh">` lost the input and the scroll position, and ended for good on the browser's
error page. A short inline script now replaces `<main>`; a nonce keeps any other script out. The first
test of a lost quorum hung: it advanced the page's fake clock during the 4.5 s that such a page takes
(two failed reads of etcd), which fired the timeout of every request.

## Severity

Among 900 sites one is nearly always down, so an outage of a site is listed, but only the thresholds of
the alerts change the headline. Sorting sites by inactive devices hid outages behind the devices of a
rollout that were never seen; those now count last.

## Busy devices

`can_train = false` does not tell a busy device from one without data. A bit of the existing fault mask
does, without a new field in the message or the record.

## Rules and constants in 0.4.0

| Query | Page |
|---|---|
| `?view=sites` | All sites: outages first, then paused ones |
| `?view=rollouts` | The serving version, a rollout's steps, evidence and decision, the pins and the tags |
| `?view=settings` | The sites that have their own settings, also before they have devices |
| `?site=NAME` | A site's figures, settings and devices, those with a problem first |
| `?condition=NAME` | The devices with a state or activity, such as `silent`, `budget_spent`, `over_budget`, `use_above_budget`, `overrun`, `zero_update` or `with_faults`. It combines with `site` |
| `?search=TEXT` | The sites and device IDs that contain the text, ignoring letter case and diacritics |
| `?device=ID` | One device's diagnosis |

Each page starts with the headline of `status`, and refreshes every 30 s. A node renders two pages at a time, so that viewers do not delay commands.
