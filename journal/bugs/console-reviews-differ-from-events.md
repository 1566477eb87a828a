# The console's reviews and pages misdescribed events

**Found by** an independent test of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An event of one program was "Whole fleet" | `formatScope` lacked programs | It has them, and a review cuts no list |
| "Earliest curtailment 22:35", while thermostats pre-cooled from 22:21. No page had the action or the limits | The console computed that time from its own copy of the lead | Every event has `earliest_command`. Reviews and the event's page show the action and the limits. Lists say "Pre-cooling" |
| The approver saw no capacity, homes or warning | The dialog printed the stored request | It previews the request, with the author's renderer |
| An amend's review could differ from its result | The console had a copy of the center's rules for steps | [The center previews the amend](../console-reviews.md), and the copy is deleted |
| "Target holds" for 20 s after a region had cancelled half of the target | The measurement includes that region until its devices return | A stopped share gives "Share lost" or "Below target", and never "Settling" |
| A cancel dropped the rebound limit without a word | | Both cancel dialogs say so |
| A plan's axis was in another region's zone, without a label | The chart took the first region's zone | It takes the event's, and every time axis names its zone |
| A cancelled event showed a step that it never reached | `target_mw` was the highest step | It is the highest that had begun |
| "2.040 MW, of which 2.095 estimated" | Noise made the metered part negative | The status limits the part to the whole |
| The top bar said "No event running" above a new event's page, for one poll | Only the list added live events | The page's answer does too |
| A planned rebound stood under the measured chart | No label | It has one |
| A stepped event got no warning of its duplicate | Its first step was compared with the other's peak | The center's descriptions of both are compared |

Found by reading: the confirmation sent the previewed restore window as the operator's own. Under feeder limits the center then drops the controlled return, so every home would have stayed curtailed for the window of the slowest feeder. Such a window is no longer sent, and the confirmation says that the hard end may differ.

**Cost.** One more request per amend and approval. If it fails, the dialog shows the requested values and still sends.

**Tests.** `ConsoleReviewTest`, one method per row; `verdict.test.js`; `RegionViewsTest`.
