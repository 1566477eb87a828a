# A restatement of an event of f5ea7f3c or earlier underpaid

**Found by** reading the migration.

**Symptom.** A device that was offline or moved obeyed such an event, and no result of the old release had its readings. The next version credited 3 of 6 due minutes after a displacement, and 4 of 8 after a move.

**Cause.** Those releases logged no confirmations, so the migration ends each period at its release. Only a signed row could correct that.

**Fix.** For an event with such periods, `ReportedCredit` reads the status that the old release used. An interval counts if its reading was curtailed under one of the event's commands, or was forwarded to the device's former region,
and no other window has it. The conversion is unchanged.

**Cost.** One more read of the window per page, for those events only. A reading without a status shows nothing, so it still follows the log.

**Test.** `RestatedCreditTest`.
