# A medical list failed at a region's URL

**Found by** an independent test of the clients.

**How it showed.** `device exempt --device-file LIST --url REGION` was sent to the center's import route, and got status 404.

**Cause.** The CLI took every `--url` for the center.

**Fix.** It asks the node for its site.

**Cost.** One more request.

**Test.** `HomesEndToEndTest.restrictsTheHomesOfAFileThatAlsoNamesDevices` covers `--site`. No test in the project uses `--url` for this.
