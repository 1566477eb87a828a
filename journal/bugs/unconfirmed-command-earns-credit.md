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

**Second attempt: positive evidence only.** A curtailed home must never lose its credit, so evidence counts only if no curtailed device can produce it.

| Evidence | Verdict |
|---|---|
| Readings with a sequence number from before the command | [Built](command-that-never-arrived-earns-credit.md) |
| Readings that report no curtailed seconds | Not evidence: 0 is the default of `curtailed_s`, so they equal those of `paysAnOfflineDeviceThatObeysWithOrWithoutStatuses` |
| A logged opt-out before the device's own start | Not built. An offline device does not know of an opt-out at the API. After one at the device, the resident can opt in again, and the protocol neither rejects a push that arrives then nor forbids a resumption. The log is then that of `paysNoCreditForAHomeThatOptsOutBeforeTheStart`, and `paysADeviceThatObeysAfterALoggedOptOut` needs the opposite result |

A device that confirms its release before its start has no period, and earns nothing.

**What stays open.** A device that was not curtailed still earns the credits if it had the command, uploads no reading of the event, or is a charger or a vendor's device. So does one of an event whose device rows are missing, or provisional and older than its premises rows.

**Test.** Three `paysNoCredit` tests of `UnconfirmedCommandCreditTest` are expected to fail.
