# After a restore, an OpenADR vendor's normal state acknowledged an exemption

**Found by** a review of the connectors, and reproduced in a test of the cell.

**How it showed.** A lost cell had granted a curtailment with a later start. The restored cell knew no event for the device, so a restarted connector took the next normal state for a release. A vendor that had missed its poll could still start the curtailment after the exemption's acknowledgement.

**Cause.** OpenADR reports a state, not the events that the client holds. The connector waits out a lease only if the release names an event, and the cell accepted any confirmation.

**Fix.** While a lease of the lost cell may run, the cell counts no confirmation from an `openadr_vtn` connector. A batch vendor lists its schedules, and a charger answers the release itself, so theirs still count.
The connector cannot decide this: it would have to distrust every device without an event after each of its starts.

**Cost.** For up to 15 minutes after a restore or rebuild, such an exemption is `pending`, although its release has gone out.

**Test.** `EquipmentReleasesTest.takesNoOpenAdrConfirmationForTheReleaseOfALostCellsLease`.
