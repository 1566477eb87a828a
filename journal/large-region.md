# One region of 12M devices on separate machines

## Question

On one 32-core machine, 10M devices in one region stall, because the servers and the simulator need more cores than it has. That run cannot say what limits
a region of 12M on 30 machines: the links, the work that every node repeats, or the leader. Nor can one machine lose a zone's or a site's unsynced writes.

A machine's network carries about 130,000 round trips a second. Reaching 2.9M devices within a second, beside the idle traffic, thus takes 30 machines on each side.

The first run left two questions for a second on the same machines: whether the backlog drains after its fix, and what the parallel first round gains.
