# A review is the center's answer

**Problem.** The console derived an amend's steps, an event's scope text and its first command itself. Each copy had fallen behind the server: "Whole fleet" for a program, no pre-cooling, and "≈ ∞" homes.

**Invariant.** A review renders the `EventSummary` that the center would store for the request. One renderer serves the author and the approver.

| Option for an amend | Verdict |
|---|---|
| Keep a copy of the rules in the console, and preview its result as a new event | The former design. It needs a change with every rule of `EventAmendment`, and cannot describe a held change of scope |
| `dry_run` on `PATCH` | Rejected. One forgotten parameter dispatches, and the route would have two response types |
| A route that prepares and decides the amend with the code that applies it, and commits nothing | Chosen |

The route needs `dispatch_events`: with `preview_events`, a forecaster could read events, and a busy node would shed the review of a reduction.
A failed preview still leaves the request sendable, with its own values in view.

`earliest_command` is a bound. A region picks its lead, of up to 10 minutes, only when it selects devices, so 24 minutes of pre-cooling before 22:45 give 22:11.

**Wrong guess.** The amended record seemed to be the answer. The test that compares reviews with results found a hard end of 02:09 for an event whose end was moved to 00:45: the record keeps each region's former hard end until it confirms. The preview drops that for regions that answer.

**What the console still computes.** An event that starts at once gets its start, end and hard end from the node's clock, [as before](console-state.md#an-old-preview), and the request names them.

## Seen in Chromium

`ConsoleReviewTest`, `ConsoleRecordsTest`, `ConsoleStateTest` and `SignOnTest` save screenshots to `cli/target/console-screenshots`, in a window of 1,366 by 768 px, or by 657 px for the form's errors and the banners. The clusters are real processes with 800 or 1,600 simulated devices; that of `SignOnTest` runs in the test's process. A model read the screenshots.

| Subject | Screenshots |
|---|---|
| The target, end, start and new steps of a stepped event; an amend in a pause | `review-step-*`, `review-pause` |
| Scope, action, limits, first command and zone | `review-flat`, `list-program`, `precool*`, `rebound-*`, `plan-zone` |
| A lost share, a cancel's ramp, a cancelled schedule | `share-lost`, `event-ramp`, `cancelled-steps` |
| The form's errors, and a duplicate | `form-*`, `duplicate-stepped` |
| Approvals: total, capacity, withdrawal, audit log, Stop all, many banners | `review-held`, `held-page`, `approval*` |
| Renewal, two tabs, a changed role, the other kind of sign-in, the end of a sign-in | `sign-on-*`, `sign-in-*` |
| Medical lists, the forecast | `import-*`, `forecast-recovered` |
| Proofs, earnings, homes and devices | `proof-premises`, `differences-region`, `earnings-*`, `home-*`, `device-*` |

Four states come from an edited response: the measurement beside a lost share, a second time zone, a held request's past end, and a disqualified meter.

Only the screenshots showed a wrapped top bar, "No event running" above a running event, a row still "Pending" under the acknowledged import, and "was commanded by no event" as a cause of no earnings, although control homes are paid.

One run of the new tests failed: it expected a measured rebound after a step of one second. A region measures a rebound only for a time in proportion to the shed, so the check moved to an event in a ramp of 7 minutes.

## A race in the test of a flat event

`reviewsAFlatEventAndItsAmendmentWithEveryField` once saw no event after its confirmation. Its program's devices never connect, and count for the guard on the target only until the presence timeout after a start.
The screenshot has a preview from within that time, about a minute into the class, so we infer that the request came after it and was rightly asked to confirm. The devices' ratings now trip the guard at any time.
