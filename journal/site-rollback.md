# Detecting a site that starts from old disks

## Problem

The restart rule covers one old disk per site. If all disks of a site are old, its nodes agree with each other, and nothing noticed. A cell then lacks
exemptions and reuses sequence numbers. A center reuses outbox sequences, so a cell confirms a new exemption as a repetition without applying it.

## Options

| Option | Verdict |
|---|---|
| A cell asks the center before it serves | Rejected: a cell must restart while it is cut off (P9). |
| Each center node remembers the highest index that it saw | Rejected: a power loss on every node erases it, and that is when disks get restored. |
| The center's log records the index in each answer to a delivery | **Chosen.** The entries exist already, so it costs one field. The status call that runs every second compares it. |
| Also record the index periodically | Not built. It would catch lost rounds too, for a steady stream of entries. |

The finding is committed, because the evidence disappears as soon as the site's log has grown past the old position. A rolled-back cell still gets deliveries,
since stopping them would also stop cancels, and it [cancels its own events](bugs/old-disks-keep-curtailing.md) if its archive shows the rollback. A rolled-back center stops delivering registry changes, so that they are `pending` rather than falsely acknowledged.

## A wrong turn

At first any restore of the center cleared the finding, and the message advised a backup and a restore. With real processes, that sequence reported `ready`
but had not recovered a lost program limit. A request after the rollback had taken the lost change's sequence, so the recovery no longer saw the cell as ahead.
The finding now stays in such a backup, and the message asks for an earlier one.
