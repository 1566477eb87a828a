# False event states and reasons in the console

**Found by** an independent test of the console, with paused regions and regional cancels.

| Shown | Cause | Fix |
|---|---|---|
| "Capacity is short" with capacity free | Only the old share of a local cancel was subtracted | The part of the target that no open region has is named, and an amendment warns of it |
| "Cancelled" in the top bar while an event ran | A finished event's warning outranked the verdict | Finished events do not count there, and are listed last |
| An ended event became "Cancelled" in its regions after Stop all, and "End pending" | The state followed the flag of a cancel that had no effect | It stays ended, and nothing is pending after the hard end |
| "Cancel ramp" in a region that had released all devices | The row used the last region's hard end | A region without devices is in no ramp |
| "No answer from center-1" while it waited for a region | Any answer over 2 s counted | Only if no poll has been answered since |
| "Amendment: acknowledged" above a cancelled event | See `bug-console-loses-unanswered-request.md` | `stopped_event_state` |
| "Restoring" for tomorrow's cancelled event | The ramp was taken to have devices | No ramp before the earliest curtailment |
| Offers that the API refuses | | The forms check the start, a preview without a region has no capacity, and a cancel's outcome names the hard end |

**Cost.** None. Stop all still raises the revision of an event that ended within the hour, so that an error of the center's clock omits none.

**Tests.** `verdict.test.js`, `RegionViewsTest.keepsAnEventEndedIfItsCancelArrivedAfterItHadFinished`, and in `ConsoleStateTest` the tests of a paused region, a regional cancel and a finished event's region.
