# Installing and changing a running cluster

## Problem

`cluster init` writes one directory with every secret. Copying it to each host would give every node the authority's key and the
administrator's token. The empty logs that it creates are also special: only they may found a group.

## Bundles

A bundle is a directory that `server --config` can run as it is, so the server needed no change, and any copy tool works.
The founding logs are moved into it, and only on request. If every bundle had a copy, installing a renewed certificate would
overwrite a live node's marker, and installing on wiped hosts would found a second group.

Every node still holds the device, token and results secrets, because a cut-off region has to authenticate devices and
operators and sign its results alone. Per-region secrets would limit a leak, but a moved device would need a new key.

## Certificates

| Option | Verdict |
|---|---|
| Reload certificates in the running process | Rejected. Jetty, gRPC, Ratis and the MQTT listener each need their own mechanism, for something that happens every two years. |
| Rolling restart (chosen) | It is needed for upgrades anyway. A new authority takes three passes: trust both, reissue, retire. |

There is no `rolling-restart` command, because it would have to run commands on the hosts. `cluster status --wait` and
`log transfer-leadership` make it a short loop in whatever tool the utility uses.

## What a trial on separate machines showed

Nine nodes ran on six 2-core virtual machines, with 6,000 simulated devices and a 1 MW event. The machines had no systemd, so
the nodes ran as the user `gridshed` from the unit's command line; the unit has only been through `systemd-analyze verify`.

- **Replacing the authority** took 27 restarts. Both regions committed a round every 10 s throughout, and the measured shed stayed
  between 0.99 and 1.01 MW. The restarts ran on a timetable instead of waiting for the status check, and 5 of the 27 came before
  their leadership transfer. The page now says not to do that.
- **Stopping took 4 s on an idle node and up to about 20 s on a busy one.** Thread dumps of the idle one showed Ratis waiting for
  the quiet period of its Netty event loops, once per log. A node now exits after 3 s, which is safe because it recovers from a
  crash at any point.
- **Two nodes stopped with `AccessDeniedException`.** Our copy step unpacked as root and changed the owner afterwards, and a node
  lists its segment directory at every flush. The page now says that the owner must be right throughout.
- **A destroyed machine** was replaced under a new identifier during the event. `log set-members` took 11 s, including the new
  node's start.
