# Which site may call which method

## Problem

A node accepted every call from any certificate that named a configured node. A node of one region could therefore call
`DeliverEvent` in another. The ports of the logs had the same check, so it could also propose entries to another site's log, or change its members.

## Invariant

A call runs only if a table names the method, and the caller's site in relation to the server's: the same site, the center, or another region.
A log's port accepts no node of another site.

## Options

| Option | Result |
|---|---|
| A check in each handler | A new method is open until someone remembers it |
| An option on each method in the `.proto` files | Default-deny too, but the policy is spread over eight files, and the relay has no `.proto` |
| One authority per site | Isolates the logs in TLS, but every certificate would have to be issued again, and calls between sites still need a table |
| **One table, `RpcAccess`, in an interceptor** | 26 rows, and one lookup per call |

The site comes from `cluster.yaml`, not from the certificate, so existing certificates stay valid.

`RpcAccessTest` finds the generated services on the class path, so a new method fails it until it has a row. It calls each with six
kinds of credentials, and sends no request message: an accepted call then fails inside gRPC, and changes nothing.

## What stays open

- A node that no configuration lists can read a log's term and last index, because a new node does so before the others know it.
- An empty replica accepts such a node as its leader, because it may have to catch up from the node that it replaces.

Refusing that read was tried. Nine membership tests still passed, since a voter asks the voters that it knows about an unknown caller. But after a power loss, one voter's old disk may list none of the present ones.
They need its answer to start, and the site then stayed down (`MissedMembershipTest.letsTheOthersRestartWithAnOldDiskThatListsNeitherOfThem`). To that voter, a removed node and a newer one look alike.
The two numbers were left readable, and `RpcAccessTest.refusesALogsStatusToAnUnlistedNode` is expected to fail. Replacing the certificate authority ends a removed node's access.
