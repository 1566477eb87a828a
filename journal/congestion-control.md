# Sending at the link's rate

## Problem

On [separate machines](reports/time.md), nodes overran their links and sent 1.4 to 2.1 pushes per command. 0.3.0 began every burst at 150,000 a second, changed that by 3% or 15% every 50 ms,
and left replies and standbys outside its control. [The manual](../docs/internals/gateway.md#pacing) has the rules that replace it.
