# The archive assumed more of S3 than its reference says

## How it showed

An independent test with a mock server found four cases.

| The server | Effect | Fix |
|---|---|---|
| Returns an empty first page | An intact archive was damaged, and its restore failed | Every page is read |
| Lists a new object after 3 s | 235 to 417 requests a second. By reading, a restore could also omit the last records | `LogArchive` reads the keys after the last listed one. A second refusal of one sequence is a failure, after which the archiver waits |
| Has a clock that is 45 s behind | Every log was stale | The offset of the response's `Date` is subtracted |
| Answers 409, or 412 to a repeated write | A request got 503, and a restore blamed a running node | A 409 is repeated with backoff. After a repeated attempt's 412, the content is compared |

## Cost

One more GET for each listing of records on S3. A `file:` location whose server has a wrong clock is not corrected.

## Tests

`S3QuirkTest` failed before the fix, except for a server without these behaviors.
