# An export to a full disk exited with 0

**Found by** an independent test of the clients.

**How it showed.** `device export` and `device credentials`, with standard output on a full disk, wrote no row and no message.

**Cause.** `PrintWriter` and `System.out` only record a failed write, and no command asked.

**Fix.** `Main` asks after every command, prints a message, and turns exit status 0 into 1.

**Cost.** A pipe that closes early, as with `head`, now gives that message and status too.

**Test.** `OutputFailureTest`.

**What failed.** The first fix turned every success into exit status 1, which means that nothing changed. An independent test of the clients repeated an `event create` for that reason, and
got two events. A command that may have changed the cluster now exits with 3, and prints its outcome and idempotency key to standard error (`OutputFailureTest`).

A later independent test found that `backup restore` still exited with 1 after its change. Only lists and downloads now do.
