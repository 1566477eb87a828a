# The audit log showed a rejected request as done

**Found by** an independent test of the console.

**How it showed.** A held request had the record of an accepted one. Its rejection named no event, a withdrawal had no record, and an expiry had one only if the requester asked again.

**Cause.** A record knew only "refused" and "not refused", and requests closed as a side effect of others.

**Fix.** A held request is a `hold_request`. Each way of closing it appends a record with its approval and event, and the leader logs expiries within 5 s. Stop all lists the requests that it withdraws.

**Cost.** Records from before the upgrade are hashed, and keep their action.

**Tests.** `ApprovalTest.refusesAClosedRequestForGood` and `refusesARequestThatNobodyApprovesInTime`.
