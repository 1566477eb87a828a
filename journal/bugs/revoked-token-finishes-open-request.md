# A revoked or expired token finishes a request that it had begun

**Found by** an independent test of access control.

**Symptom.** A client sent its headers, and the body 34 s after its token had been revoked or had expired. The events were created and cancelled.

**Cause.** The token was checked once, before the body, and a body had no deadline.

**Fix.** `HttpServer` reads a JSON body before it calls the handler, and then checks the token again. A file is checked again when its last byte is read, which
precedes every change that an import makes. [Bodies have a deadline](vanished-clients-hold-permits.md) too.

**Cost.** One more read barrier per import.

**Test.** `TokenGuardTest`.
