# A console that does not report more than it knows

## The problem

An operator must see at a glance whether the target holds, and stop everything in two clicks. The console must also work from a
region that is cut off, load nothing from elsewhere, and need no build step. The dangerous failure is a calm screen that is
wrong: a green verdict from old figures, or "cancelled" while a region still curtails.

Timings below were taken on a busy shared 32-core machine, and show orders of magnitude only.

## Rendering

None of the alternatives was built; the reasons are from their requirements.

| Option | Why not, or why |
|---|---|
| React or Vue with a bundler | A second build, and its output in the repository or in Maven |
| Preact or Lit, vendored | Third-party files in the repository; Lit also needs a Trusted Types policy, since it parses its templates as HTML |
| Replace the page on every poll | Loses focus, selection and typed text every 2 s |
| **Build a tree, and patch the DOM to match** | Chosen: about 120 lines. Strings only ever become text nodes, so the policy can be `trusted-types 'none'`. |

The whole console is 52 requests and 170 kB, uncompressed. The charts are SVG in percentage coordinates, so they need neither a
library nor a resize handler.

The JSDoc types are generated from the OpenAPI descriptions, which a test keeps equal to the served ones. Renaming a field in a
Java record therefore fails the console's type check.

## Polling

Server-sent events would need a second path through authentication and failover, for data that changes once per round. The
console polls every 2 s. With 5M devices enrolled and 157,332 commanded, an event's status took 48 ms, and health 6 ms.

- `after_round` cut the status from 28.9 kB to 2.5 kB after 23 rounds. The API has one cursor for all regions, so a region that is
  cut off would hold it back and every poll would grow. The cursor leaves such a region out, and steps back once when it returns.
- A browser opens six HTTP/1.1 connections per host, and a status request waits 4 s for a region that has just been cut off. With
  six live events, a cancel would queue behind polls exactly when it matters. Reads are limited to four connections. This is per
  tab; several tabs on one node still share the six.
- The list of events is paged newest first, so an old event that still runs could be missing from the first page. Hence
  `unfinished_only`. It first tested the state, which hid an event during the ramp of its cancel; it now tests the hard end.

## What was wrong

| First version | Found by | Now |
|---|---|---|
| "The hard end has passed, so no device is curtailed" took precedence over pending regions. But a cancel moves the reported hard end to the time of the cancel. With a region cut off and still curtailing, the top bar said **No event running**. | The Chromium test, on its first run | A pending region decides first: **Cancel pending**, or **End pending** after an earlier end |
| The chart kept a cut-off region's last measurement for 30 s. It showed 0.5 MW beside a figure of 0.239 MW. | A screenshot | One round interval |
| The first round measures 0 MW, so every event would have begun with a red alarm. | The table of rounds | **Ramping up** for 60 s, unless capacity is short |
| A green "acknowledged" notice stayed below a red banner. | A screenshot | A success expires after 15 s |
| An exemption of 40,000 devices took 25 lines of the audit log, and the dialog that removes it did not say what it covered. | Screenshots at 5M | Long details fold; the dialog names the devices |
| The shortcut was an `accesskey`, which did not react to the test's key press, and is inert behind a modal dialog. | The Chromium test | A key handler |
| In an 800-pixel window the hard end was scrolled out of the confirmation. | A screenshot | The times wrap |

## Homes in a confirmation

The API counted devices, and an operator answers for homes. For a running event the region counts them exactly, with one bit per
home. A preview selects no devices, and running the selection inside the quote would slow every creation. So the center
estimates, in previews only: a home with k devices is affected with probability 1 − (1 − f)^k.

| Fleet | Devices needed | Estimate | Actual homes |
|---|---|---|---|
| 24,000, 95% online | 5,506 | 5,146 | 5,144 |
| 5M, 8% online | 89,081 | 88,608 | 83,445 |

Both rows are from the first version, where f was the fraction of the *enrolled* devices. That is 6% too high in the second row,
because the devices of a home are online together. f is now the fraction of the candidates. That version has a unit test, but was
not run at 5M. A preview at 5M took 250 to 350 ms from click to display, and 880 ms the first time.

An amendment scales the present homes by the target. From 100 to 150 MW that gave 125,168, and 140,675 were needed, because the
devices with the highest yield go first. The dialog therefore shows two significant digits. A quote that counts an event's own
devices would fix it.

## The browser test

Playwright for Java keeps the browser, the partition and the simulated appliances in one test, so it can assert that appliances
were still curtailed after the center's cancel, and none after the region's. Its `driver-bundle` of Node.js binaries is
excluded; the remaining driver is 3 MB and uses the system's Node.js and Chromium.
