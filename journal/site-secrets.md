# Secrets per site, and single sign-on

## Problem

Every bundle had the token, device, results and backup secrets, so one retired disk controlled the whole fleet.

## Invariant

A region's files yield no token, no other site's signature or archive, and no key of a device that the region never owned.

## Device keys

A key must stay valid through a move, because replacing it takes a visit. The costs below are computed, not measured.

| Option | Cost at 50M devices | Verdict |
|---|---|---|
| The center sends every key | 16 incompressible bytes per device in each enrollment, snapshot and region node: 800 MB per replica set | Simplest, but every import pays |
| A secret per region, and a column with the issuing region | A new field in the directory, packed records, transfers and recovery, which must change atomically with the generation | Too many places |
| A range of generations per region | The generation column widens from 1 to 4 bytes. A generation only rises, so a rotation cannot enter a lower region's range | First plan, dropped |
| **The region's index in the generation's low 6 bits** | 1 byte per device, and up to 20 for each device on a page that has a moved one | Taken |

The generation was already replicated, restored and compared everywhere. The center attaches a key to any message whose record the region cannot derive, so moves, redirects and rebuilds share one rule.
Connectors never had keys. The price is 64 regions in a fixed order, and 33 secrets in 31 bits.

Former regions also get a rotated key, because they redirect the device and take its late readings.

One thing was lost. A region used to recognize the key of a device that was about to arrive, and refuse any other as wrong. It now answers "unavailable" for every device that it does not own.

## Tokens, results and the archive

Each secret file marks a line as shared, root or derived, so old directories work unchanged and the split is an ordinary rotation. A local cluster's nodes derive their part in memory, so the tests and the
simulation exercise the delivery of keys. The shared results key of an earlier release verifies any site's manifest; only the newest hash excludes a forgery under it.

## Single sign-on

| Option | Verdict |
|---|---|
| Nodes verify the provider's tokens | Every region needs the provider's keys, and the provider decides how long a disabled user stays |
| Sessions in the center's log | An entry per renewal, and refresh tokens in every backup |
| **The center exchanges the grant for its own 4-minute token** | No state, and regions are unchanged. An outage of the provider ends sign-ins within 4 minutes, so local tokens remain |
