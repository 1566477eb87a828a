# A cell that started with clocks ahead ended timed exemptions

**Found by** the fault audit.

**Symptom.** A cell that started with most wall clocks ahead, and reached no other site, ended every exemption whose end lay before the wrong time. An event that the wrong
time had reached could then curtail those homes.

**Cause.** The cell cannot tell a wrong clock from a long outage, and treated both as an outage.

**Fix.** It need not tell them apart. Until another site confirms region time, the leader marks its time entries, and those end no exemption or opt-out.

**What remains.** Events still follow the unconfirmed time. Ending early releases devices, and holding events back would stop a cut-off region after every restart.

**Cost.** A cell that restarts while it is cut off keeps timed exemptions past their end, until the link heals.

**Test.** `ControlLogTest.endsNoExemptionAfterARestartUntilAnotherSiteConfirmsTheTime`. `keepsARunningEventAfterARestartWithClocksAhead` is expected to fail.
