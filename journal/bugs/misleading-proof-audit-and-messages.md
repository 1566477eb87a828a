# A proof's release time, a refused result request, and raw messages

**Found by** an independent test of the console, and the last row by one of the operator's tools.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| A proof dated a release at the hard end | The row had the time of the log entry | From method version 3, the device's own return | `ResultParticipantsTest.datesTheReleaseAtTheEndByTheDevicesOwnReturn` |
| A refused result request looked accepted in the audit log | The entry is written before the regions answer | A second entry records the refusal. Recording only afterwards would leave a version without an entry after a crash | `ConsoleStateTest.marksARefusedResultRequestInTheAuditLog` |
| Two capacities in one preview | The guard compares with the capacity at the start | The console's warning says so | `text.test.js`, and the preview test of a cut-off region |
| `region=north has no device_id=...` | Only forms rewrote the API's messages, and only known fields | Pages, banners and downloads do too, for any field | `text.test.js` |
| "Every device has confirmed the release", and no row in `event status`, for a region that had lost the event | Its "not found" was neither an answer nor a failure | Both say "no record" | `verdict.test.js`, `EventTextTest` |

**Cost.** A refused result request has two audit entries. A request at a region's path has only the first.
