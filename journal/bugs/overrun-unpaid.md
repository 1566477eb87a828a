# What an offline device shed after a cancel was not paid

**Found by** two independent tests of payments, which failed only now and then: a device shed 78 Wh and was paid 20, or 19 of 67.

**Cause.** Both take curtailed devices offline and at once create an emergency. Their MQTT device closes its connection up to 200 ms late. In a failing run of 44df8a5a, it applied the emergency 188 ms after
its link was marked down, and confirmed it. It then missed the emergency's cancel, and its later intervals were that event's ramp-out or rebound. So the tests failed only if the emergency was fast.
With devices that go offline just after that confirmation, all three were paid 20 of 79 Wh.

**Fix.** Such [an overrun](../overruns.md) is settled, which has the costs listed there.

**Tests.** `OverrunPaymentTest`, and `fault-tests/overrun_payments.py` on real processes. The first replaces the expected failure in `ResultParticipantsTest`, which asked for a longer window for all devices.
