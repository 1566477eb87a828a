# Imports do not bind their idempotency key

**Found by** an independent test of the API, on real processes.

**How it showed.** A medical list was imported under a key, its exemption was removed, and the request was replayed. The exemption was added again. The same key with another list, or another device file, got 200 instead of 422.

**Cause.** `ExemptionImporter` never receives the key, and commits each row under a random one. `ImportAttempts` stores a device import's key per file hash.

**Attempt.** A draft committed the key with the file's hash, and a marker after a complete list. Its ten tests passed, also for interrupted imports, but two nodes under one key still added a duplicate, and the audit log showed viewers the list's key.
It was not adopted, since it had not run against the other tests or on real processes. A wrong marker would leave a listed home unprotected, whereas the bug only adds protection.

**Fix.** See [reading files by declaration](../declared-files.md#keys). `ImportIdempotencyTest` covers it.
