# An earlier removal in a region erased an acknowledged medical list

**Found by** an independent test of dispatch.

**How it showed.** Exemptions were removed at a cut-off region's own API. The medical list was then imported at the center, which skipped its rows
and exited with 0. After the link healed no exemption remained, and an emergency curtailed 19 of 20 medical homes.

**Cause.** `ExemptionImporter` took the center's record as proof that a row was in force. The removal was older than the import, but was merged after it.

**Fix.** `ExistingExemptions` asks every region for its last local action, and waits until that is merged. It skips a row only if all regions
of the row's devices have answered. Any other row becomes a new exemption, whose identifier no earlier removal can name. A skipped row also waits
for its regions' earlier changes.

Repeating the import during one partition would add a copy each time. So a row is also skipped if its exemption is unconfirmed, and was created after the last
contact with the region. Such an import is `pending`; if the link heals while it waits, it checks those rows again before it acknowledges.
That exception proved [unsafe](pending-medical-list-erased.md), and was removed.

The alternative was to reaffirm the existing exemption and ignore older removals. A restore of the center would lose the reaffirmation and merge
the removal again, whereas it recovers a new exemption from the cell. It was not built.

**Cost.** One status call per region for each import, and one duplicate per row and partition. The region may still have got a skipped exemption
over a link that only another center node has; the import is then `pending`, and must be repeated.

The simulation now imports medical lists, and repeats one after a removal. With `simulator/reverts/medical-list-after-removal.patch` it fails after
21 seeds from 1001. Two earlier workloads, which repeated the list after only half of the removals, found nothing in about 140 seeds each.

**Tests.** `ProtectiveImportTest`: `keepsAMedicalListThatFollowsARemovalInACutOffRegion` and `keepsAMedicalListThatFollowsAnUnmergedRemoval`.
