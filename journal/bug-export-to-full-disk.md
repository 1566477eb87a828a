# An export to a full disk exited with 0

**Found by** an independent test of the clients.

**How it showed.** `device export` and `device credentials`, with standard output on a full disk, wrote no row and no message.

**Cause.** `PrintWriter` and `System.out` only record a failed write, and no command asked.

**Fix.** `Main` asks after every command, prints a message, and turns exit status 0 into 1.

**Cost.** A pipe that closes early, as with `head`, now gives that message and status too.

**Test.** `OutputFailureTest`.
