# Large OpenADR events delayed a cancel

**Found by** `fault-tests/route_limits.py`.

**How it showed.** While 690 clients posted events of 2,016 intervals, a cancel on an open connection took 11.0 s, and 14.2 s in a second run, in which another stayed `pending`.

**Cause.** The budget for bodies admits 128 such documents at once, and each needs about 0.1 s of processor time. Thread dumps showed over 150 virtual threads waiting for a carrier, as did each step of the cancel.

**Fix.** A node runs four OpenADR requests above 32 KiB at a time. A request takes its permit only once its body is read, so a slow client holds none.

**Measured** once, on four cores that other work also used: the slowest cancel took 1.2 s, and 180 events were created, against 169 and 139 before.

**Cost.** Further large documents wait up to 10 s more, and then get status 429. While a region is cut off, each can hold its permit for the 5 s in which it awaits delivery. Deletions and small documents never wait.

**Test.** `BodyBudgetTest.runsFewLargeOpenAdrDocumentsAtOnceBesideSmallOnes`.
