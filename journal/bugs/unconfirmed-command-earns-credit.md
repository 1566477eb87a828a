# A command that was never confirmed earned the credits

**Found by** reading the [roster](../event-roster.md), and then reproduced on the state machine.

**How it showed.** A home got $26 if its device was selected before the start and was then offline or opted out throughout, although a control in the same state got nothing. So did a water heater that never confirmed the cancel of an event that had only pre-cooled thermostats.

**Cause.** Every device with a curtailment period took part. A period says only that the device may have been curtailed.

**Fix.** Both arms have one rule: the device was eligible at a start or a round. A device that was only selected in advance keeps its row and its shed, and has the flag `ineligible`. If a reading of the window reports a curtailment, it earns the credits after all. Another eligible device of the home earns them too.

| Option | Verdict |
|---|---|
| No row for such a device | Its period takes intervals from other events, whose shares would no longer sum to one, and its real shed would be unpaid |
| Credit if its shed is positive | Noise would pay about half of the devices that never got the command |
| Log the confirmation of every command | More entries on the log that carries cancels, and a lost acknowledgement still looks like a lost command |
| The flag, with the reading's status as evidence | Chosen |

**Cost.** An offline device that obeyed earns its credits only with its own upload, and not if an import without statuses came first, or the event is settled on premises meters by then. Events that began before the upgrade have no such flag.

**Test.** `UnconfirmedCommandCreditTest`. The black-box test's model of payments follows the flag.
