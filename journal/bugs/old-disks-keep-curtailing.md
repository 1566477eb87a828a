# A cut-off cell on old disks keeps curtailing

**Found by** a review of the documents.

**Symptom.** A cell that had found later entries in its archive stopped its rounds, but kept renewing the leases of its commands, among them those of homes whose exemption it had lost. Only the center cancelled them, if it reached the cell.

**Cause.** The conflict only disabled rounds and archiving.

**Fix.** The leader commits a cancel of all events, as the principal `archive`, within the ramp limits. A restored cell has another identity, so that action displaces none of the archived ones at the center.

**Cost.** A location that holds a later history of the same cluster by mistake now ends a cut-off region's events too. A device whose sequence number is above the old cell's ignores the release, and stops when its lease ends.

**Test.** `ControlLogTest.cancelsItsEventsOnceWithoutTheCenterIfItLacksArchivedEntries`.

**Limit.** A cell that reaches neither its archive nor the center has the inputs of an ordinary restart, and must serve (P9).
