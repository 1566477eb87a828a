# A restored center accepted an amend that it had answered as refused

**Found by** the deterministic simulation, seed 7202865 at d28e4255.

**Symptom.** An extension reached its only region after the event's end, and was answered "refused and never takes effect". The archive was down. After the loss of the center and that region, the event showed the extended end.

**Cause.** The center copies an amend to every cell when it commits it, so that a restore keeps it. The region's refusal comes later, and was copied nowhere. The restore took the amend from a third site.

**Fix.** The center also copies the refusal before it answers, and a restore merges refusals first.

**Cost.** During an outage of the archive, such a refusal takes up to 0.55 s longer. An amend that the archive has without its refusal still counts as accepted if its region is lost too.

**Test.** `RestoredRefusalTest`. The added call changes the seed's course, so only the test proves the fix.
