# A paused node committed an import a second time

**Found by** an independent test of request histories.

**How it showed.** A center follower paused as it received a device file. The client repeated the request under its key at another node, and then removed six
devices and raised the comfort limit of six others. The follower resumed, enrolled the removed devices again and lowered the limits. No client saw an error.

**Cause.** An import ignored its idempotency key, and its batches had no precondition.

**Fix.** An import ends with an entry that records its completion. The state machine skips the batches of a file that has been completed under the same
principal and key, or by an import that started no earlier. The second rule needs no key, and so protects "import the same file again". For that, the client sends a file only
after `100 Continue`, so that the import has started before the node can have it.

The outbox's sequence was the first choice for "started", but an import can leave it unchanged, and a later import of the same file would then be skipped. Every import adds an audit record, so the audit sequence is used.

**Cost.** One more entry and two stored decisions per import. A program that reuses one key for the same file now imports it once.

**Not covered.** A node that is paused before it reads the request was [fixed later](paused-node-takes-abandoned-file.md).

**Tests.** `ProtectiveImportTest`: `keepsARemovalThatFollowsAnImportWhichAPausedNodeCommitsAgain` and `changesNothingWhenACompleteImportIsRepeatedUnderItsKey`.
