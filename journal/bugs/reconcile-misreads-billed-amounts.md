# A reconciliation deducts a correction twice, or hides an overpayment

**Found by** an independent test of payments, and a reading of the code.

**Symptom.** A lost run billed a correction of -$3 and a lost event's $5. With `--overpayments keep`, billing got -$3 again. An event that no lost run had paid, or a later season's credit, hid the pay for a lost event.

**Cause.** The command guessed from signs and the restore's time which lines the lost runs had paid.

**Fix.** `--billed-to` states where the lost runs ended, and the command asks for it whenever a first booking could change an amount. Events and seasons from then on are paid in full; the others are compared with the billed sum, whatever their sign.
A run that ends before that time is refused, since the next would pay the kept amounts again.

**Invariant.** With `reclaim`, billing's total equals the ledger's. With `keep`, it also has what was billed for lost events.

**Cost.** One more option in most reconciliations.

**Test.** `ReconciliationPropertyTest` compares 2,000 histories with a model that knows each event's fate.

**What remains.** An export has one sum per home, so two histories with other debts can give the same files. `keep` never pays less than the ledger. It pays less than the invariant says
if a season started during the lost runs, or if a result came after them. [A correction after them](reconcile-drops-unbilled-corrections.md) can err in either direction. A kept season credit is paid again with the home's next event of that season. Preventing that needs the lost runs' lines in the ledger, which billing does not have.
