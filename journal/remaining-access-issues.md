# Access issues that stay open

Each was examined again by reading the code. No change was built for any of them.

| Issue | Option | Why it was not taken |
|---|---|---|
| An OpenADR secret of 0.1.0 is a `dispatcher` until the [rotation](bugs/openadr-secret-of-first-release.md) of the upgrade steps | Refuse every token of 0.1.0 | Its claims and signature have the form of every later token under the shared secret, so each dispatcher would lose the cancel at the upgrade |
| | Revoke a `dispatcher` token when it is exchanged at `/auth/token` | The exchange may be that of a grid operator's emergency, which would then shed nothing. A holder who never exchanges keeps the token |
| A [copy of a sync](gateway-refusals-and-addresses.md#copies-of-a-request) takes the reply, and the pushes to a new address | Push to the first n addresses that replay it | n + 1 copies defeat that |
| | Answer each authentic replay | It holds against any number of copies, and is the option to try next. The reply needs a nonce of its own, and must be no longer than the replay, since anybody can send one from a forged address |
| A cut-off region accepts a token that was revoked during the cut | Accept only cancels and exemptions there | The region cannot learn of the revocation, and its console and a restore of the center need reads too |
| A region's files can impersonate its former devices after a key rotation | Send no rotated key to former regions | They redirect the device and take its late readings, so a device that has missed its move would be lost |
| A removed device's key cannot be rotated | Let `KeyRotation` accept removed devices | Not examined further |
