# The feed announced a start without a shed, a late end, and homes that were enrolled later

**Found by** a review of the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| An event that was set to zero got `event_started` | The feed ignored steps | An event without a shed before its start is announced as cancelled, and as scheduled again if it gets one |
| With a later end pending, a cut-off region's homes got no `event_ended` at the end that it followed | The feed waited, since the region may have the amend whose confirmation was lost | It announces that end. If the region then confirms the later one, its homes get the event anew |
| A home was listed in changes from before its enrollment | Homes are listed when a change is read | Each change logs the directory's size |

A device that changes its home, labels or region has [its own entry](feed-lists-present-home.md).

**Tests.** `ChangeFeedTest`: `announcesNoStartOfAnEventThatWasSetToZero`, whose amend had lacked its end, `announcesTheEndThatACutOffRegionFollowsAndCorrectsItIfTheRegionHadTheLaterOne` and `omitsAHomeThatWasEnrolledAfterTheEventEnded`.
