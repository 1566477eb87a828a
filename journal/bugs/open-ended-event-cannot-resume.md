# An open-ended OpenADR event could not resume

**Found by** an independent test of the connectors. After an amendment to 0, each shed was refused as "8.0 hours, more than 8.0".

**Cause.** The bound counted from the resume, but the guard from the event's start.

**Fix.** The guard omits the time before the resume.

**Rejected.** Starting the step at the resume, which would restart duration limits.

**Tests.** `AmendmentTest.resumesAnOpenEndedShedAfterAnAmendmentToZero`.
