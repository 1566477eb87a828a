# Permitted requests exhaust a center node's heap

**Found by** an independent load test, at the recommended heap of 4 GB. [Slow bodies](vanished-clients-hold-permits.md) did the same to a region.

| Trigger | Cause | Fix |
|---|---|---|
| 40 concurrent reads of 50 OpenADR reports | Each read held 50 JSON trees and three copies of the response | A list is written one document at a time, and the encoding takes turns with other [scans](searches-delay-cancel.md) |
| One read of 20 programs with points nested 900 deep | Indentation is quadratic in depth: 148 MB per program | OpenADR responses are not indented. Refusing the nesting would have left the stored documents |
| A device file of 24M rows with identifiers of 64 bytes | The check of spellings keeps every new identifier | The file is refused, with its line, once they need half of the heap |

**Cost.** OpenADR responses are harder to read in a terminal. With a heap of 4 GB, a file with two new 64-byte identifiers per row must be split above 11M rows, which is computed and not measured.

**Tests.** `ServerTest.servesADeeplyNestedDocumentAtItsOwnSize` and `DeviceFileParserTest`. No test in the project measures the heap of concurrent list reads.
