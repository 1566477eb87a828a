# Vanished clients and clients without a token lock others out

**Found by** an independent test of overload.

**Symptoms.**

- A client whose link failed in the middle of a body held its preview or import permit for 10 minutes, and every other client got 429.
- A request to a route without a token made its connection count as authenticated. 850 of them evicted an operator's.
- 690 opt-outs of 3.4 MB, each with a late last byte, ended a region's node with `OutOfMemoryError`.

**Cause.** Admission counted requests, took its permit before the body, and had only the connection's idle timeout.

**Fix.**

- A JSON body is read before the permit is taken.
- `TransferDeadline` gives each request 60 s of credit for waiting on its client, in either direction, and each 4 KiB restores a second. A plain idle timeout
  would not end a client that sends a byte now and then, and a total deadline would end a large import on a slow link.
- `BodyBudget` holds bodies above 32 KiB to a 64th of the heap per permission. A cancel, and an exemption of a few hundred devices, never waits.
- Only a request with a valid token moves its connection into the authenticated budget.

**Cost.** A reader that pauses an export for over 60 s gets an error. A burst of very large exemptions waits up to 10 s and can then get 429.

**Tests.** `SlowClientTest` and `BodyBudgetTest`.

**What failed.** The first version disconnected a client that read an export steadily at 12 KiB/s, as an independent test of the fixes showed. Credit is earned
when a write returns, and Linux wakes a writer only after a third of the send buffer, up to 4 MB, has drained. The check that runs each second now retries a delayed write, which the
kernel accepts as soon as there is room. A small send buffer would have limited every download on a distant link, and more credit would have let a vanished reader hold
its permit for minutes. `SlowClientTest.continuesAnExportWhoseClientReadsAFractionOfTheSendBuffer` shows it.

A chunked body above 32 KiB also held 4 MiB of the budget until its response, so on a small heap two exemptions that waited for a region caused 429 for a third. It now returns
the surplus once it is complete (`BodyBudgetTest.chargesACompleteChunkedBodyOnlyItsLength`).
