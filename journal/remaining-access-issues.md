# Access issues that stay open

## A cut-off region accepts a token that was revoked during the cut

No check in the region can refuse it. Take two runs that differ only in a revocation at the center after the cut. The region gets the same messages in both, and must accept the cancel in the run without it (P9), so it accepts it in both.
`RestoredTokensEndToEndTest.cutOffRegionRefusesATokenThatWasRevokedDuringTheCut` shows it. The region can only refuse a route to *every* token, and each is needed without the center:

| What such a token can do, within its role | Why a valid token must |
|---|---|
| Cancel, and add an exemption | P9 |
| Read events, devices, exemptions and readings | The region's console, and finding what to cancel or exempt |
| Read snapshots, fence the center, change members (administrator) | The restore of a lost center, and the repair of the cell |
| Remove an exemption (administrator) | The manual of 44df8a5a provides for it in a cut-off region. It is the only one that lets a protected home be curtailed, and the first to give up |

It cannot create or amend an event. Short-lived tokens would end the valid ones in a long cut too. A revocation at the region's own API would let the revoked administrator revoke everybody else first. Neither was built.

## A node without a majority accepts the MQTT login of a revoked key

The same argument holds: the node cannot tell that key from a valid one. Refusing every login [was built](bugs/revoked-key-on-lagging-node.md), and delayed cancels from 3-6 s to 19 s at p90.
The connection gets no state, [no status is recorded](gateway-refusals-and-addresses.md#a-status-under-a-revoked-key), and it is closed at the catch-up (`LoginTest.servesNoKeyWhoseRevocationItHasMissed`).

## A copy of a sync takes the pushes to a new address

Commands then arrive [with the device's keepalives](gateway-refusals-and-addresses.md#copies-of-a-request).

## A region's files can impersonate its former devices after a key rotation

A former region redirects the device and takes its late readings, and both need its key. Keys are symmetric, so whoever verifies a device can impersonate it.
A key per region needs new firmware. Without the rotated key in former regions, a unit that has only their nodes as bootstrap nodes would be lost. That was not built.

## An OpenADR secret of 0.1.0 is a `dispatcher` until the rotation

It cannot be told from a person's token, and [confining both](bugs/openadr-secret-of-first-release.md) takes the cancel from every dispatcher.
