# A statement counted shed twice after a change to premises meters

**Found by** an independent test of the ledger.

**Symptom.** Both versions had 448 Wh, and the statements totalled 672.

**Cause.** Clients read the changes of only the later version's pages. A home's row is at its first device, so second devices on later pages were never reversed.

**Fix.** The region serves, and the client and the console read, the pages of both versions. A new premises version also has as many pages as its device rows would, which corrects other clients.

**Test.** `PremisesResultTest.listsTheChangesOfAPageThatHasOnlyFurtherDevices`.
