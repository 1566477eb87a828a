# Requests for the API description and metrics delayed a cancel

**Found by** `fault-tests/route_limits.py`, which loads each route while it sends cancels.

**Symptom.** Under 690 clients of `GET /v1/openapi.json` or `/metrics`, a cancel took up to 6.1 s on four cores.

**Cause.** Both routes are exempt from admission, and each request built its whole answer.

**Fix.** The description is built once. Scrapes share the processor budget of searches. The slowest cancel then took 1.4 s, in one run.

**Cost.** A scrape can wait behind searches.

**Test.** That script, and `NodeRoutesTest`, which needs no timed load.
