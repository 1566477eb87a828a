# Rotating secrets

## Problem

Every node holds the device, token and results secrets. None could be replaced, so the runbook's answer to one stolen disk was
a new cluster. Tokens and signatures are easy: a list of secrets, of which the newest issues and all verify. Device keys are
not, because each is installed in a home, and replacing millions takes months.

| Option for device keys | Verdict |
|---|---|
| Replace the secret at once | Every device is offline until it is visited. |
| Try each secret in the handshake | Doubles the cost of a reconnect, and the leaked secret impersonates every device until the last one is done. |
| A secret index per device | A new column in the directory, the cells, the transfer records and the snapshots. |
| A range of key generations per secret (chosen) | The generation is already replicated, only rises, and ends sessions when it changes. The gateway is unchanged. |

Secret `n` serves generations from `n * 1,000,000`. The center puts the first generation of its newest secret into each import
and key rotation, so the state machine never reads a file. An import applies it to new devices only: raising the others would
lock out a whole fleet when its file is imported again.

A center node that still lacks the newest secret would export wrong keys without any sign, so it answers `unavailable`.

## Not solved

A new key is not pushed to the device. Whoever has the earlier key could read it on the way, so it would not help after a leak.
