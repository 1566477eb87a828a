/** Home links and routers, and the UDP sockets behind them. */
@NullMarked
package io.gridshed.simulator.fleet.link;

import org.jspecify.annotations.NullMarked;
