# Credits went to the wrong homes

**Found by** independent tests of the ledger and of request histories.

**Symptom.** Homes that had opted out before the start got $26, as did all 30 homes of an event that was cancelled before it began. With a day-matching method, 12 of 24 homes got nothing.

**Cause.** Every row earned the credits, and the rows were the candidates of a survey that could be hours old. A day-matching version had no control rows.

**Fix.** Rows follow the [roster](../event-roster.md), which checks restrictions, scope and presence at each start and round, and are the same under every method. A region whose window is empty and that did not pre-cool pays nothing.

**Cost.** A day-matching version computes and stores its control rows too.

**Test.** `PaymentRunTest.paysNothingForAnEventThatNeverBegan`, and in `ResultParticipantsTest`: `listsTheControlsOfADayMatchingMethod`, `omitsACandidateThatIsOfflineOrOutOfScopeFromTheStartOn`,
`keepsAControlThatOptsOutBetweenTheStartAndTheNextRound` and `namesTheProgramOfAnUnselectedDeviceInTheRowOfItsTreatedHome`.
