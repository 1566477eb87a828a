# A drill calls production's webhooks

**Found by** a reading of the code by an independent test of the recovery tools.

**Symptom.** A drill's center had production's webhooks and their secrets, and would announce its own cancels to them.

**Cause.** They are in the log.

**Fix.** `--drill` removes them, and requires every site, so that no running region is fenced. A restore cannot tell a drill from a disaster by itself.

**Cost.** None.

**Tests.** `DecisionCopiesTest.drillHasNoWebhook`.
