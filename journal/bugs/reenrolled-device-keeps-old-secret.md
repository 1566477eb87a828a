# A removed device came back under a retired device secret

**Found by** an independent test of the operator's procedures.

**Symptom.** After `secret rotate-device`, a removed device could not be rotated, and its next import gave it its old key again.

**Cause.** Only a device that was new to the directory got the newest secret's first generation.

**Fix.** A removed device gets it too, and its former regions learn of it.

**Cost.** After a rotation of the secret, a re-enrolled device needs new credentials.

**Test.** `SecretRotationTest`.
