/**
 * A sequential model of the documented behavior. It sees only requests, responses and what devices observe, and shares
 * no logic with the servers. Where concurrent requests allow several orders, it accepts the outcome of each.
 */
@NullMarked
package io.gridshed.simulator.deterministic.model;

import org.jspecify.annotations.NullMarked;
