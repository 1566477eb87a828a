# One center node's full disk failed every device import

**Found by** an independent test of the core, which filled the disk of one of three center nodes.

**How it showed.** 3 of 3 `device import` commands exited with 3. The node stayed ready, and answered each with status 500, which no client repeats.

**Cause.** An exception from the import's temporary file was an internal error, although nothing has changed while a file is staged.

**Fix.** A failure to create or write that file is status 429, for device files and readings alike, and the CLI turns to the next node. Device files now also keep the reserve of 1 GiB that files of readings did.

**Cost.** A node with under 1 GiB free refuses a device file that stages over 16 MiB.

**Test.** `StagingStreamTest.refusesAFileWithARetryableStatusIfTheDiskFails`.
