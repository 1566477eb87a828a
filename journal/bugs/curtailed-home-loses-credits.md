# A curtailed home lost its credits

**Found by** an independent test of payments, after 552a4158. No release has it.

**How it showed.** A home lost $26 of event and season credits in two ways. Its device was curtailed for 64 s of the ramp-in, and opted out 5 s before the start. Or it obeyed while offline, and its readings had no status: an import came first, the event was settled on premises meters, or it omitted the optional `curtailed_s`.

**Cause.** The flag `ineligible` of [an earlier fix](unconfirmed-command-earns-credit.md) took missing evidence as proof that a device was not curtailed. The roster records no eligibility during the ramp-in, and statuses are optional.

**Fix.** The flag is removed from results, the ledger and the black-box model of payments. Every device with a curtailment period earns the credits. Reading the ramp-in's statuses too would not have helped, because these readings had none.

**Cost.** A device that was selected in advance and never curtailed earns the credits again. That is the smaller error. The flag has since returned [for a proven case](command-that-never-arrived-earns-credit.md).

**Tests.** `UnconfirmedCommandCreditTest.paysTheCreditsOfAHomeThatOptsOutDuringTheRampIn` and `paysAnOfflineDeviceThatObeysWithOrWithoutStatuses`.
