# A cut export looks complete

**Found by** an independent test of the API.

**Symptom.** A client that sent `Connection: close`, as Python's urllib does, got status 200 and a sixth of the rows when the node stopped.

**Cause.** An aborted response lacks its last chunk, but Jetty sends no chunks on a connection that will close.

**Fix.** Every HTTP/1.1 response but plain JSON, whose parser detects a cut, asks for chunks. HTTP/1.0 has none, so such a client must accept gzip to detect a cut.

**Cost.** A few bytes per chunk.

**Test.** `SlowClientTest.sendsAnExportInChunksOnAClosingConnection`.
