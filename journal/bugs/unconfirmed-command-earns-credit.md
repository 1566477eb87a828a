# A command that was never confirmed earns the credits (open)

**Found by** reading the [roster](../event-roster.md), and then reproduced on the state machine.

**How it showed.** A home got $26 if its device was selected before the start and was then offline or opted out throughout, although a control in the same state got nothing. So did a water heater that never confirmed the cancel of an event that had only pre-cooled thermostats.

**Cause.** Every device with a curtailment period took part. A period says only that the device may have been curtailed.

**Attempt.** In 552a4158, a device that was only selected in advance, and was eligible at no start or round, had the flag `ineligible`. It earned no credit unless a reading of the window reported a curtailment.

| Option | Verdict |
|---|---|
| No row for such a device | Its period takes intervals from other events, whose shares would no longer sum to one, and its real shed would be unpaid |
| Credit if its shed is positive | Noise would pay about half of the devices that never got the command |
| Log the confirmation of every command | More entries on the log that carries cancels, and a lost acknowledgement still looks like a lost command |
| The flag, with the reading's status as evidence | Built, and removed: [homes that obeyed lost their credits](curtailed-home-loses-credits.md) |

**Left to try.** Withhold a credit only on positive evidence: a logged opt-out that precedes the device's own start, or statuses that report no curtailment for the window and the ramp-in.

**Test.** The three `paysNoCredit` tests of `UnconfirmedCommandCreditTest` are expected to fail.
