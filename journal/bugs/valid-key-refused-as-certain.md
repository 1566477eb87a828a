# A valid key gets the refusal that the protocol calls certain

**Found by** independent tests of the device protocol and of operations.

**Symptom.** Enrolled devices got "bad user name or password", after which many clients stop retrying: at the destination of a move that had not adopted them yet,
at a cell that awaited its rebuild, and at a node that lacked the newest device secret.

**Cause.** A completed read barrier was taken for a complete registry. For a missing secret, the node derived the key from an older one, and so also accepted a key
that the holder of a leaked secret could compute.

**Fix.** A node answers "server unavailable" while its cell has no epoch or is being rebuilt, and judges no key whose secret it lacks. For a device that it does not own,
it tests the MQTT password against the first 64 generations of each secret, and answers "server unavailable" if one matches.

**A hello** carries no key, so the destination of a move answered 4.04 before the adoption. No region can tell that device from an unknown one, so both now get 5.03, with the diagnostic payload `unknown device`.
Firmware of 0.2.0 treats that as a timeout. A notice from the center would not reach a destination that is cut off. A redirect that waits for the adoption would keep the device at a source that is cut off, where it cannot upload.

**Cost.** Up to 64 HMACs per secret for a refused login. A CoAP device with a mistyped identifier keeps trying, and only the payload tells its installer why.

**Tests.** `LoginTest` and `CatchUpTest`.
