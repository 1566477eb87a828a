# A restored center reopens a cancelled request, and forgets details of others

**Found by** an independent test of the recovery tools, and one of the connectors.

**Symptom.** After an outage of the archive and the center's loss, a cancelled request could be approved. An opt-out had lost its author, an override its alert, and an OpenADR program and standby event were gone.

**Cause.** The cells' copies of decisions had only events and their documents.

**Fix.** A restore refuses every open request, which also covers a cancel that reached no cell. A copy carries overrides and a request's own document, and an opt-out takes its author from its decision.

**Cost.** A request that awaited approval must be made again after any restore of the center. In an outage, an OpenADR change without an event takes 150 ms longer.

**Tests.** `DecisionCopiesTest.reopensNoHeldRequestThatWasCancelled`, `recoversTheAuthorOfAnOptOut` and `recoversAnEmergencyOverride`, and `RestoredDocumentsTest`.

**What failed.** Merging the documents of copies whose decision the archive has would revive deleted programs, which leave no tombstone.
