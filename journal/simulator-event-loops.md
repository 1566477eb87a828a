# Running millions of agents in one process

**Problem.** Reach time is measured by the simulator, so every millisecond that it lags is charged to the servers. At 5M
devices it must carry about 400,000 syncs a second and a burst of 1.2M commands, beside 15 servers, with 20,000 open files.
It must run the production agent, not a model of it.

All figures below were taken on a shared 32-vCPU virtual machine with a load average of 20 to 150. Thread CPU times
repeated within about 25%; wall times did not, so treat them as upper bounds. The benchmark ran 190,000 connected devices
on one event loop, with the network of `peak-event.yaml`, against a minimal node without Raft in another process.

## Decisions

**Finding the device.** A socket per device is impossible. A loopback source address per device needs no protocol support
but works on one machine only. So every datagram from a node carries a connection ID that the device chose, which here is
its array index. A loop has 4 or more sockets, because the kernel capped each receive buffer at 8 MB.

**One decryption per datagram.** The history records a command before loss and delay, but the agent must see it after.
The agent's receive path is split in two: decode, which changes nothing, and act. The decoded object is what waits in the
link.

**Polling instead of epoll.** A loop sleeps until the next millisecond, drains its sockets and runs that tick's timers. A
server's send never has to wake it. Earlier research, not repeated here, put a wake-up per packet at three times the cost
of an exchange. The price is up to 1 ms of delay, against a median link delay of 40 ms. With 20,000 devices the lag was
0.25 ms at the median and 0.6 ms at p99.

**Timers.** Each answered sync postpones a deadline. In the wheel that is one array write, and the entry moves only when
its old slot comes due. Messages in flight are their own list nodes in a second wheel.

**Backlog without memory.** 900,000 devices with 48 hours are 518M readings. A buffer holds only a range of intervals, and
the appliance model computes each value at upload. The range precedes all earlier history: "the last 48 hours" would have
overlapped what the device had already uploaded, and the store would have been measured partly on duplicates.

**Boot window.** Devices boot as handshakes complete, within a window, instead of at a fixed rate that is too slow for one
machine and a flood for another.

**Messages before timers.** The first version ran messages and device timers in tick order. In a 1M-device run on the
starved machine its lag grew to 19 s and did not recover: it received 9.3M datagrams, sent 7.6M, and the third and fourth
commands reached 5% and none of their devices. Our diagnosis is a feedback loop. Once the lag exceeds the agent's timeout, each
sync times out before its reply, already in the wheel, is delivered, and retransmissions multiply the work. Timers now wait
while messages are behind, so overload stretches keepalives instead. That run has not been repeated, so the gain is
unmeasured. The servers' retransmission of unconfirmed pushes is a second loop that this does not break.

## Measurements

| Variant (run side by side) | Idle, cores | First burst of 47,500 commands: loop CPU in 6 s, idle included |
|---|---|---|
| G1, default flags | 0.50, 0.42, 0.53 | 4.8, 3.7, 4.5 s |
| ZGC, beside the first | 0.54 | 4.8 s |
| Transparent huge pages, beside the second | 0.42 | 3.4 s |
| Huge pages and a fixed, pre-touched heap, beside the third and then again | 0.46, 0.40 | 4.0, 3.6 s |
| The same with prefetching | 0.41, 0.41 | 3.6, 3.5 s |
| The same with prefetching and no uncommon traps, beside the last | 0.40 | 2.9 s |

The heap holds 1.9 kB per device (2.2 kB with ZGC). An idle exchange costs roughly 15 to 20 µs of loop time. About 45% is
the kernel's send and receive, 10% is the JDK's AES key schedule, and much of the rest is cache misses in about 25 small
objects per device. With huge pages and a growing heap, `perf` showed 15% in the kernel clearing new pages.

- **ZGC** gained nothing at this size, where a steady-state young collection took 8 ms. It was not tried at 5M.
- **Prefetching** read the objects of 32 devices ahead of processing them, so that misses overlap. We expected a third off.
  The gain was 11% in one pair and none in the other, so the code was not kept.
- **The first burst is slower than the second** (1.7 s against 1.4 s, and 2.0 s against 0.9 s, to reach 85%). Our reading is
  that the compiler has never seen a curtailment and deoptimizes. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`
  narrowed it to 1.3 s against 0.9 s, in one run.
- **Batched system calls gain nothing.** In a C microbenchmark on loopback, per 60-byte datagram, three runs:

| Method | Send, µs | Receive, µs |
|---|---|---|
| `sendto`, `recv` | 3.6-4.1 | 0.43-0.51 |
| `sendmmsg`, `recvmmsg`, 64 at a time | 3.4-4.0 | 0.39-0.48 |
| Segmentation offload (`UDP_SEGMENT`), 2 datagrams per send | 2.4-2.8 | |
| The same, 4 | 1.4-1.6 | |
| The same, 16 | 0.7-0.8 | |

The cost is the trip through the network stack, not the call, so the simulator uses plain `DatagramChannel`. Segmentation
offload is the largest known headroom: about 3 µs per exchange in a burst, where many confirmations of equal size go to one
node. It is not built; it needs Linux-only socket code beside the portable one.

[simulator-cost.md](simulator-cost.md) continues this entry, with segmentation and prefetching built.
