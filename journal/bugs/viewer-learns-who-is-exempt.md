# A viewer learns who is exempt

**Found by** a review of the documents, and an independent test of the console.

**Symptom.** A `viewer` may not know which devices are exempt, but read `cause: exemption` in a device's commands, and a device's name in the idempotency key of its exemption in the audit log.

**Cause.** Redaction covered the fields that describe an exemption, and not those that imply one.

**Fix.** Without the permission to read exemptions, the key of an exemption's audit entry is empty, and the releases of rounds, exemptions and opt-outs all have the cause `release`. Hiding only
the cause `exemption` would have marked the same devices.

**Not fixed.** Result rows are signed, so `settlement` still reads the cause there.

**Cost.** A viewer cannot tell a round's release from the other two.

**Test.** `RedactionTest`.
