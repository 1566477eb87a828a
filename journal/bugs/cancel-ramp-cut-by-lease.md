# A long cancel ramp ended with the leases

**Found by** an independent test of dispatch, on real processes.

**Symptom.** After `event cancel --ramp 1h`, 81 of 95 devices returned between minutes 10 and 15. The hard end said one hour.

**Cause.** No lease is renewed after a cancel, and a release never extends one. Ramps of up to 2 hours were accepted all the same.

**Fix.** The center, the region's own API and the OpenADR connector shorten a ramp to 7 minutes: the shortest lease less the renewal interval. The hard end
follows from the shortened ramp, and the CLI says that it was shortened. Renewing leases during the ramp was rejected, since nothing may curtail after a
cancel. A limit from each region's last renewal would allow up to 10 minutes, but the center could not state the hard end before every region had answered.

**Cost.** A ramp of 7 to 10 minutes is shortened even when fresh leases would cover it. A slower return needs an amend of the end and the restore window.

**Test.** `ReconciliationTest.shortensACancelRampToWhatEveryLeaseCovers`.
