# The HTTP client

## Problem

A cancel stopped at a proxy's 502, because retries went by problem type. The JDK's client dials only a name's first address, and has no timeout for a
response's body, so we had written one. Our own loading of trust bundles used serial numbers as aliases, and lost roots that shared one.

## Options

Only OkHttp was built; the others were judged by their documented behavior.

| Option | Result |
|---|---|
| The JDK's client, with each address as a URL of its own | Needs our own server name and host name check |
| Apache HttpClient 5 | Tries addresses in turn, so a host without power costs a whole connect timeout. Reads no PEM bundle |
| **OkHttp 5** | Races the addresses, and has read timeouts, gzip, the JVM's proxy settings and trust bundles |

## What the library does not do

- A paused node accepts TCP connections, and one without a quorum answers 503. Each new connection therefore starts at the name's next address, and a 502, 503 or 504 drops the idle ones.
- It repeats a request on a stale connection by itself. Attempts of unknown outcome are therefore counted in a network interceptor, and an OpenADR report has a one-shot body.
- It does not set `TCP_NODELAY`.

A busy node serves its newest TLS handshakes first, and cannot see which carries a cancel. A change that has no connection after a second opens up to three more.
