# The manual's `openssl` check rejected manifests after a rotation of the results key

**Found by** an independent test of the operator's procedures. `results audit` accepted them.

**Cause.** A rotation appends its public key to `results-public.pem`, and `openssl` reads only the first key.

**Fix.** The manual says to pass the key of that time. Putting the newest key first would fail the check of every earlier manifest instead, so the file is unchanged.

**Test.** None, since no code changed.
