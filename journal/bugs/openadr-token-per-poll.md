# Each poll fetched two tokens

**Found by** an independent test of input documents, from a public report against another client.

**How it showed.** With 403 on `/vens` and `/resources`, the server's token quota ran out, every poll failed, and a deletion was missed.

**Cause.** `VtnClient` took every 403 for an expired token.

**Fix.** A 403 on those two lists keeps the token. On any other path it still renews it. It costs nothing.

**Test.** `PollingTest.keepsItsTokenWhileTheGrantsAreForbidden`.
