# A revoked token acts through a node that missed the revocation

**Found by** an independent check of client histories under partitions.

**Symptom.** A follower was cut off while a token was revoked. Two seconds after the acknowledgement that token sent it a cancel. The node
rejoined within the append timeout, and the event was cancelled. Reads were served alike, because the token was checked before their barrier.

**Cause.** The only check used the node's own state, and the log entry named the principal but not the token.

**Options.**

| Option | Verdict |
|---|---|
| A read barrier before every request | Not enough for changes: a node can pause between the barrier and the append. It also adds a round trip to a cancel. |
| The token in every entry | Not enough for reads, imports and `log` commands, which have no single entry. |
| Both | Chosen. |

**Fix.** An operator's request and a region's local action carry `token_id`, and the state machine ignores them if it is revoked. The key stays unused,
and a decision from before the revocation still replays. `TokenGuard` checks every other request again after a read barrier, as does the OpenADR token endpoint.
`/metrics`, `/v1/node` and `GET /v1/logs/members` need no quorum, and so keep the node's own check.

**Cost.** One more read barrier for each request but a create, amend, cancel or exemption; its latency was not measured. Without a quorum,
`/v1/session` now answers 503.

**Tests.** `RevokedTokenTest`, `RequestRunnerTest` and `TokenGuardTest`.
