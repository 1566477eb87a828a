# Reaching a region that the center's leader has no route to

## Problem

Only the leader delivers. A leader without a route to a region handed over to a node with more routes, but if each node lacked a
different one, some region never got its cancel. A follower without a route also refused new events that another node would have accepted.

## Invariant

If a center node can reach a peer that can reach a region, it can call that region.

## Options

| Option | Result |
|---|---|
| Hand over the leadership | Needs one node with every route |
| Followers deliver too | Every loop (events, the outbox, epochs, local actions, results) needs an owner per region, and a rule for two owners |
| Each channel remembers the route that worked last | Rejected by reasoning: after a region's restart the routes stay on arbitrary peers, and the loss of such a peer then delays a cancel |
| Relay when gRPC reports the connection as down | A route that drops packets looks up for 15 s, because gRPC's shortest keepalive interval is 10 s |
| **Peers follow the region's nodes in each call's list of attempts** | No state but the time of the last direct answer. No caller changes |

Relays are tried only after 2 s without a direct answer. Otherwise a slow call would be hedged to twice as many channels, exactly when the region is overloaded.

The price is one hedge delay per voter before the first relay while packets are dropped, and 20 ms per voter once the connections are known to be down.

A wrong guess: that relays make the handover unnecessary. Without it `LeaderHandoverTest` failed, for a leader whose RPCs all fail
while its log traffic passes. The handover stays for that fault.

`SiteClientTest.callsThroughAPeerWithoutARouteOfItsOwn` replaces an expected failure that required a follower to deliver.
