# A release that needs no session

## Problem

After a power loss on every node, a cancel was confirmed at p95 41 s and p99 44 s after the return of power (5M devices, 36f9b54).
The [start](cell-restart.md) explains a part. After the commit, a device first waited for its next retransmission, up to 5 s, and then needed
three exchanges in a row (4.01, challenge, sync reply) and a fourth request to confirm. Each of the seven datagrams is lost with 5%.

## Roofline

Computed, from the commit. If the node knows every address, it needs one datagram down and one up: about 0.35 s at p95 on these links.
83,000 tokens per node at an estimated 8 µs each take five shards 0.13 s. But about 10% of the devices lose their recorded
request or its answer, and wait for their next retransmission. With one request per 5 s, that puts p95 near 2.5 s and p99 near 5 s.
Only more requests can lower this, since a node may answer each just once.

## Measurements

One cell of three voters and one center node, real processes, the fleet and links of `scenarios/cell-restart.yaml`. Its timeline was
shortened: no backlog, power off for 16 s during an event, and the cancel sent at the restart. No history had a violation.
The start varies by seconds, so the first table counts from the first applied release.

200,000 devices, 50,400 curtailed, on a busy shared machine, with the retry rules of 36f9b54. One build with temporary switches.

| Seconds from the first applied release | Applied p95 | Confirmed p95 | Confirmed p99 |
|---|---|---|---|
| No token, one run | 8.2 | 8.3 | 12.7 |
| Token and challenge in the 4.01, token in the challenge | 4.4, 4.4, 4.2 | 5.3, 5.3, 5.3 | 8.3, 8.4, 8.2 |
| And requests recorded during the start | 2.3, 2.3, 2.2 | 5.5, 4.3, 4.1 | 7.4, 5.9, 5.4 |
| And a curtailed device's request held for 2 s after the catch-up (removed) | 2.4, 2.2, 2.7 | 4.4, 3.9, 4.9 | 6.1, 5.1, 6.2 |

1,000,000 devices, 247,700 curtailed, on a quiet 32-core machine, alternating. In the third pair the host was short of processors.

| Seconds from the restart | First applied | Confirmed p50 | Confirmed p95 | Confirmed p99 |
|---|---|---|---|---|
| 36635a34, no token | 6.6, 6.7, 9.0 | 10.0, 10.1, 13.0 | 16.1, 16.2, 19.1 | 20.8, 21.0, 23.8 |
| 9bb34b09 | 7.5, 7.1, 8.5 | 8.6, 8.1, 9.9 | 12.3, 11.8, 14.6 | 14.6, 13.9, 16.6 |

The first release came 0.4-0.9 s later in two of the three pairs. At 200,000 devices, the catch-up to the acknowledgement took 0.9-1.2 s with the
recording and 0.8 s without. We suspect the handshakes that the early answers cause, but did not profile it.

Confirmation trailed application by 2 s at p95, because 5% of the confirming syncs are lost and waited 3 s. With the agent's short timeouts
(4650b30a) the gap was 0.5 s: applied p95 2.9 s, confirmed p95 3.4 s and p99 4.4 s, in one run as in the first table.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Cipher | AES Key Wrap from the JDK: deterministic authenticated encryption that embedded libraries have too | CCM needs nonces that are unique across processes. A plain MAC discloses the release. The JDK has no AES-SIV |
| What a curtailed device gets | A token for sequence number (0, 0), and a counter inside every plaintext | No token, or a constant one. Device indexes can be enumerated, so anybody could have polled which homes are curtailed, and when an exemption released one |
| The hello after a 4.01 | The 4.01 carries a challenge, and syncs are padded to its 62 bytes | It cost an exchange for every device. Its gain was not separated from the token's |
| What the device stores | The token's number as its one sequence number. A device acts on no other field of a release | A separate lower bound: the confirmation would need a barrier and another exchange, for no further safety |
| What a starting node keeps | Whole requests in a ring of 64 MiB, each answered at most once | An address per device: a forged request would displace the real one, a hello has no index before the registry loads, and a second copy needs byte accounting |
| When to answer a curtailed device | At the catch-up, paced. Its other requests are kept for a token | Waiting 2 s for a cancel (9121c3d1). We expected answers before the commit to be wasted. The commit came 0.5 s after the catch-up, and a device with a session gets a push just as fast |

## How the simulator counts

Reach time keeps its definition: until a confirmation leaves the link. The token is no confirmation; the next authenticated sync is.
A sync in a session that ended with its node would meet that definition although no node can read it, so after a token only a sync
that opens a session counts, until the device has had a `current` reply. Reports give the time until the release is applied as well.

A token lacks the event and the comfort limit, so P2 would have seen two contents under one number. Hashing less of every release would have weakened
the check. `content_hash` of a release now covers the token's fields, and a new column covers all of them.

Two short runs ended with P4 `UNTESTED`: the checker found a row's event by its identifier, and every release after the acknowledgement was a token. A token
now counts for the event of the curtailment that the device holds.

## Checks

- `model/release_token.pml`: 3,588 states, no violation; each of five injected bugs is found. We expected a comparison without the epoch to fail first by
  ending a newer curtailment. Spin first found that it lowers the stored number, which revives an older one.
- Jazzer, 60 s each: 731,000 inputs at the node (no answer is longer than its request) and 694,000 at the device (no token that was not issued).
- OpenSSL computed the documented test vector, and Bouncy Castle unwraps a token in a test.
- In seeds 1 to 100 of the deterministic simulation, a token reached a curtailed device 110 times, in 34 seeds. A token for a curtailment is an injected bug that P2 catches.

## Independent review

A model that had written none of the code read it at a3131a77, and found no way to forge a token, to end a newer curtailment with one, or to reuse a nonce. AES, Key Wrap
and HKDF, written in Python from the protocol page, reproduce RFC 3394's vector 4.1, the token key and the token. The rest is by reading.

| Question | Finding |
|---|---|
| Key separation | The token, the session and the backlog use three HKDF salts, and so independent keys |
| Nonces | Key Wrap has none. A node's reply has its own Partial IV. A device confirms a push once, and draws a new nonce for every challenge, late or repeated |
| Replay, stale nodes | Only committed numbers are issued, and the device compares before it stores. A token sets no clock bound |
| Ramps | `release_at_ms` is authenticated, and only lowers the end. Without clock bounds the device holds no curtailment |
| Revoked keys | A lagging node issues tokens under the old key. They tell its holder one release, and the new unit cannot unwrap them |
| Moves, restores, rebuilds | Tokens bypass the read barrier, so they rely on `RestoreApplier`, which numbers a device in the new epoch only after the center has named it |
| The challenge in a 4.01 | It is not bound to the token. A forged one costs a handshake, like a forged answer to a hello |
| Late replies | A reply is bound to its request's Partial IV, and `t0` is found by that number in the same session. A round trip over 2 s moves no established reading grid |
| Addresses | Only an authentic sync or upload with the highest Partial IV sets one. Whoever races a copy diverts pushes until the next keepalive. A recorded request's address gets one answer |
| In-place key expansion | Each engine checks itself against the JDK's public cipher at its creation. Like the JDK's, it indexes a table with key bytes |
| Reused buffers | Readings are copied into their batch before the next datagram. A waiting sync reads only decoded fields |

Three weaknesses remain, none of which prolongs a curtailment:

- A starting node answers released devices first, then curtailed ones. Whoever sends requests during a start can tell these groups from the timing. The protocol page now says so.
- No answer is longer than its request, but up to 64 MiB of requests from a whole start are answered within seconds, which raises the rate of reflected traffic.
- A backup that is restored as a second, reachable deployment has the same device keys and a higher epoch. Its token, relayed to a device of the first, makes that device ignore its own region.
  Relaying a whole session did the same before.
