# The last message of a long charge closed the connection at each attempt

**Found by** an independent test of the connectors. After a charge of 3 h, chargers of both versions were disconnected over 30 times in 40 s, and their later samples waited behind that message.

**Cause.** It repeats the transaction's samples, one for every 20 s, and the limit was 64 KiB. The close was logged only at debug level.

**Fix.** The connector turns those samples off. For a charger that refuses, the limit is 2 MiB, about a day of samples, and a longer message is logged as a warning. One message pauses the reading of its socket for at most 8 s.

**Cost.** An authenticated charger can make the process buffer 2 MiB.

**Test.** `OcppServerTest.answersTheLastMessageOfALongCharge`.
