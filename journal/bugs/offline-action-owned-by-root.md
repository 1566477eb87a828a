# `accept-data-loss` as root left a file that the node could not delete

**Found by** a review of the operator's procedures.

**Symptom.** The directory of actions that await the audit log belonged to root. By the code, a node under its own user then audited the action again at every start.

**Cause.** The command created the directory under the user who ran it.

**Fix.** It gives the directory to the owner of the node's directory.

**Cost.** None.

**Test.** `OfflineActionOwnerTest`, which needs root.
