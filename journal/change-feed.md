# The change feed

## Problem

A utility could not tell customers about an event: tomorrow's event listed no participants, and the audit log holds only truncated requests.

## Invariants

1. Each transition of an event, each result version and each approval is in the feed once. An entry carries its subject's next revision or sequence, and any other adds nothing.
2. A webhook's logged position never passes an item that its receiver has not accepted. It is logged after the response.

Each is one compare-and-set or one ordering in a single log, so neither has a Spin model.

## Options

| Choice | Rejected | Why |
|---|---|---|
| The leader compares each open event with what was announced, every second | The state machine appends at each change | Starts need a timer anyway. Amends, reverted amends, regional cancels and recovery would each need a hook, on the path of a cancel |
| A change stores its scope, and a read lists the homes | The homes in the log | About 10 bytes per home: 300 MB for an event on 50M devices, written during an emergency even without a reader |
| All homes in scope | Without the exempt ones | The difference discloses medical exemptions |
| A sequence is at least the time in milliseconds | A counter that waits for the archive | A cancel's notice must not depend on the archive, and a restored counter would make readers skip changes |
| A secret per webhook | The center's Ed25519 key | HMAC is what receivers' libraries verify |

## Measured

In one run of `fault-tests/webhook_delivery.py`, the receiver got all 500,002 notifications for 100,000 homes, 19 s after its outage of 300 s. A leader's SIGKILL during the backlog repeated one request of 10,000.
