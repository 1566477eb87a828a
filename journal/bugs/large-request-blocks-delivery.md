# One large request blocked a region's deliveries

**Found by** independent tests of the core, of consensus and of input files.

**How it showed.** Each request was within the documented limits. Every later registry change of the region stayed `pending`, also after a restart, while the region showed `ready`.

| Request | What was too large |
|---|---|
| A regional exemption of 40,000 homes | The entry that merges it: 3,310,193 bytes |
| 12 regional opt-outs of 100,000 devices | The page of local actions: 82,668,630 bytes |
| A move of 10,000 devices with 14 long opt-outs | The source's answer, 74 MB, and then the adoption |
| Removal of 16 opt-outs during a move | The entry that confirms the release: 3,728,967 bytes |

**Cause.** Entries (3 MiB) and RPC messages (64 MiB) were bounded by counts of devices or records, and the deliverer retried the same one forever.

**Fix.** Each is split when it is sent, not when it is stored, so a blocked outbox drains after the upgrade with no operator's step.

- A local action is fetched in pages of 100,000 devices. A large one stages its devices in entries of their own.
- A source answers with at most 6 MiB of transfer records. The center confirms those devices, takes them out of the release and repeats it.
  The same partial confirmation splits an entry above 1.5 MiB.
- An adoption is sent in parts of 6 MiB, of which only the last advances the region's sequence.
- Removed restrictions are left out of the confirmation.

Sending each restriction once per message, with a bitmap of devices, was considered. It shrinks these cases, but bounds nothing when each device has restrictions of its own.

**Cost.** Each further part of a release waits for the send window of 300 ms again.

**Not covered.** One restriction that covers about a million devices outside its homes, or about three million removed restrictions in a rebuild, is still one message. These figures are calculated.

**Tests.** `LargeDeliveryTest`.
