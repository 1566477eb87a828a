# A resource of 620,000 homes could not be exported

**Found by** an independent test of markets and payments.

**How it showed.** With UUIDs as identifiers, the request to a region had 70.7 MB, and gRPC allows 67.1.

**Cause.** Since 1573193b it had each home twice, and a device of each.

**Fix.** A request has the first 8 bytes of each home's SHA-256, once. The identifiers alone would fit only 1.7M homes, and the relay between nodes forwards no stream of requests.

**Cost.** The limit is 8M homes. With 2.5M members and 2.5M other homes, the chance that any other home has a member's hash is 3 in 10 million.

**Test.** `fault-tests/large_resource.py`.
