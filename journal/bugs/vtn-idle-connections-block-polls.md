# Idle connections keep a vendor from polling

**Found by** an independent test of the connectors.

**Symptom.** With 200 silent connections to an OpenADR server, a cancel took 87 s. With 400 it had not arrived after 100 s.

**Cause.** The port stopped accepting at 128 connections, whoever held them.

**Fix.** It has the `ConnectionBudget` of a node's port: a new connection evicts the oldest one that has not authenticated.

**Cost.** At most 64 of a vendor's connections are kept open, where 128 were.

**Test.** `VtnAdapterTest.servesANewConnectionBesideMoreIdleOnesThanItsLimit`.
