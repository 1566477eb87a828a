# Replaying another principal's idempotency key discloses secrets

**Found by** an independent test of access control.

**Symptom.** A dispatcher read a `request_id` from the audit log and replayed the exemption with guessed reasons: 200 for the right one, 422 for the others.
An administrator replayed another's `POST /v1/tokens` and got that token. Neither left an audit entry.

**Cause.** The center compared only the request's fingerprint, which omits the principal. The regions compared the principal already.

**Fix.** A decision stores its principal, and any other principal gets 422 whatever it sends. For a decision from before format version 4,
the principal comes from the audit log. Adding the principal to the fingerprint would have needed no new field, but would have left all stored keys open to the replay.

**Cost.** A stored decision grows by the principal's name. Replaying a key from before the upgrade scans the audit log. Two systems that retry each
other's requests must use one principal.

**Test.** `RequestRunnerTest`, for decisions of both versions.
