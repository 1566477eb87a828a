# A burst of TLS handshakes starved a cancel's connection

**Found by** `fault-tests/route_limits.py`.

**How it showed.** While 690 clients connected at once, a cancel on a new connection took 5-10 s or was closed after 10 s, on all but one of the 21 routes that were tried. One on an open connection took 0.5-2.0 s.

**Cause.** Thread dumps showed up to 620 handshakes waiting for their permits, and the holders computing P-384, which the clients' OpenSSL preferred. A node completed about 60 a second on four shared cores.
The [newest goes first](../overload.md), so the cancel's handshake stayed behind every later one. The routes themselves held nothing.

**Fix.** The address with the fewest waiting handshakes goes first, and among equals the newest. With one address, or one handshake per address, the order is unchanged.

**Not fixed.** A handshake does not show its request, so a cancel from the burst's own address, as through one proxy, waits as before. The CLI connects again after 3 s, and is then the newest.
The script's load now comes from another address than its cancels. Refusing P-384 was rejected, since some clients allow no other group.

**Cost.** Each permit scans the waiting handshakes. While handshakes saturate a node, an address with many waits behind those with few.

**Tests.** `LifoSemaphoreTest.servesAnotherClientAheadOfABurst`, and the expected failure `servesACancelAheadOfABurstFromItsOwnAddress`.
