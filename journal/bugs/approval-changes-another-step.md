# An approval raised another step than the one that was shown

**Found by** an independent test of dispatch.

**How it showed.** Steps were 10, 0 and 5 devices. An amend to 30 was held in the first, and approved in the gap. The approver saw 30, 0, 5, and the event got 10, 0, 30.

**Cause.** `target_mw` names the present or next step, and an approval prepares the request anew.

**Fix.** Such a request expires when its step ends. The dispatcher must send it again, for the step that is then meant.

**Test.** `HeldAmendTest`.
