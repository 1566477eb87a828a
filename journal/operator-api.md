# Tokens, routes and errors of the operator API

## Tokens

A cut-off region must authenticate operators by itself, from its first start.

| Option | Consequence |
|---|---|
| Random tokens, with their hashes replicated to every region | A token issued during a partition does not work in the region where it is needed most. The first token needs a bootstrap path. |
| Signed claims (chosen) | Valid everywhere at once. Only revocations are replicated. |

The signature is an HMAC under a secret that all nodes hold, so a compromised node can issue tokens. Public-key signatures
would confine that to the center, but any node can already send commands through the mutually authenticated RPC port.

A restarted node has an empty revocation list until it has caught up. The first version authenticated against that list
and then let the request wait for the log. A node now answers 503 until it has caught up, except on its health, identity,
metrics and OpenAPI routes.

## OpenAPI

A written description with a test that samples responses covers only what the test calls. Here each route declares its
role, parameters and record types, the server enforces these declarations, and the description is derived from them by
reflection. One test compares the files under `docs/` with what the nodes serve. Another calls every described route with
the next lower role, and lists the routes that need no token. The description carries no value ranges or field
documentation; those are in `docs/reference/api.md`.

## Errors during an upload

The first test of an oversized body got "no node answered" instead of 413. The server had answered and closed while the
client was still sending, the connection was reset, and the client failed over. A defect in line 2 of a large device file
would have been reported in the same way. The server now discards the rest of an authorized request's body before it
answers, up to the route's limit or 64 MB. The client sends `Expect: 100-continue` for large bodies, which covers
rejected tokens.

Jetty answered a malformed URI with an HTML page before any route saw it, so it got its own error handler.

## Guards

In the regions' messages an empty list means "no restriction". If the API did the same for `{"feeders": []}`, a script
whose filter matched nothing would curtail the whole fleet. So an empty list is an error, and so is an unknown key.
