# A valid key gets the refusal that the protocol calls certain

**Found by** independent tests of the device protocol and of operations.

**Symptom.** Enrolled devices got "bad user name or password", after which many clients stop retrying: at the destination of a move that had not adopted them yet,
at a cell that awaited its rebuild, and at a node that lacked the newest device secret.

**Cause.** A completed read barrier was taken for a complete registry. For a missing secret, the node derived the key from an older one, and so also accepted a key
that the holder of a leaked secret could compute.

**Fix.** A node answers "server unavailable", or 5.03 to a hello, while its cell has no epoch or is being rebuilt, and judges no key whose secret it lacks. For a device that it does not own,
it tests the MQTT password against the first 64 generations of each secret, and answers "server unavailable" if one matches.

**Not fixed.** A hello carries no key, so the destination of a move can still answer 4.04 before the adoption. Delaying the redirect instead would need the
source to learn of the adoption, which is a new message from the center. The protocol's text now tells a device to treat 4.04 as a timeout, as the agent does.

**Cost.** Up to 64 HMACs per secret for a refused login.

**Tests.** `LoginTest` and `CatchUpTest`.
