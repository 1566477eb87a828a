# Who knows that a device is exempt

## Problem

A device that leaves an exempt home stays covered. Only its cell knew that, as a bit in a bitmap. The center dropped the
restrictions from each transfer record and attached those that named the device, so a move, a re-enrollment or a rebuild curtailed
a medical home. The outbox made it worse: an enrollment was built from the directory when it was sent, so during a partition a
later import overtook the exemption between the two.

## Options

| Option | Result |
|---|---|
| Pass the transfer record's restrictions through | Not enough: a rebuilt cell has no record. Kept as a supplement, for coverage that release 0.1.0 left in a cell. |
| Resolve homes to device identifiers when an exemption commits | Not built. Devices that join later still need the home, and every message grows. |
| Record a device at the center when it leaves a covered home | Chosen. It costs one lookup per changed row, and nothing for a home that never changes. |
| Store whole records in every outbox item | Not built. A first import would hold 5M records as objects while a region is cut off. |
| Copy a record into the undelivered items just before it changes | Chosen. |

A region's own exemption of a home reaches the center late, when the directory may have other members for that home. The audit
record lists the members at the time, and the center adds those of the region's unconfirmed items. That is complete only because the
center merges a region's actions before it records a delivery.

## A removal at a region

It was acknowledged for one region and then applied in all. Refusing it for exemptions made at the center looked simplest, but a
regional exemption of a home covers other regions too, and a cut-off region could no longer undo a mistake. Answering `pending`
for the other regions would be truthful, but lets one region uncover homes that it cannot see. So it uncovers only the
region's own devices and their homes. Where it races with a move or an import, the device stays covered.

## What random histories found

`RestrictionCoverageTest` compares with a sequential model. `CoverageHistoryTest` adds regional actions and restores of cells, and
requires that no coverage disappears. After every handwritten case passed, they found three more faults:

1. Remove a device, rebuild its cell, restore the center. No site knew of the removal, and a later import was acknowledged but
   skipped. A rebuilt cell now learns its removed devices, with an epoch that ranks the removal.
2. A restored cell applied a pending exemption to the homes of its backup, and covered a device that had left the home.
3. A removed device that was covered only through its home lost that after a restore of its cell and then of the center. Its last
   region now stores it by identifier.

The second test failed 71 of 20,000 histories before the last two fixes, and none after. 62 of the 71 had a regional removal, and the one of
those that was traced was an error of the test, which took the brief coverage during the spread of a removal for lasting. The test now
adds no expectation for a restriction once a region has removed it.

## Limits

Entries of format version 1 record no retained devices, since replicas that start from different snapshots must agree. A device
that left an exempt home under release 0.1.0 stays covered in its cell and through a move, but not through a rebuild.
