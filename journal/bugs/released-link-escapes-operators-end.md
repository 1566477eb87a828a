# An OpenADR event of 44df8a5a escaped an operator's earlier end

**Found by** an independent test of an upgrade. An operator ended a shed early. The grid operator sent 0 and then the shed again, and devices curtailed at once. An event that was created after the upgrade got 409.

**Cause.** A link of version 5 has no requested end. We derived one only for open-ended sheds; otherwise the stored document stood in for it, until a revision of 0 replaced that.

**Fix.** The first revision after the upgrade derives it from the stored document's last shed.

**Test.** `StandingEventTest.keepsAnOperatorsEndThroughARevisionOfZeroIfTheLinkHasNoRequestedEnd`.
