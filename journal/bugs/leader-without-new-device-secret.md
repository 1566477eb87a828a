# One import during a rotation of the device secret blocked a region's exemptions

## How it showed

An independent test of the operator's tools followed the documented rolling restart after `secret rotate-device`, and imported one device at the first restarted center node.
A medically exempt device was still curtailed 81 s later, and a revoked token still worked at the region.

## Cause

The restarted follower enrolled the device under the new secret. The leader had not read that secret, so it could not build the outbox's next message, and everything behind it waited. The early copy of exemptions skipped exactly that message.

## Fix

A node that meets a key of an unknown secret fails a leader's health check from then on, and hands over. Until then, and if no running node has the secret, its early copies include the blocked message's exemptions and revocations.

## Cost

The leadership can move twice, since a follower learns that it lacks the secret only when it leads.

## Test

`MissingDeviceSecretTest`.
