# An event was refused over a field that has no effect

**Found by** an independent test of input documents.

**How it showed.** `randomizeStart: P0S` and a program's URL without a scheme, both from the specification's text, refused polled events.

**Cause.** Polled documents were checked as strictly as served ones, which must be valid when they are served again.

**Fix.** `P0S` is read as `PT0S`. A polled document that fails is parsed again without its unused fields. Dropping them always would have
made a revision of every stored event at the upgrade. It costs nothing.

**Test.** `PollingTest.ignoresAnInvalidFieldThatHasNoEffect`.
