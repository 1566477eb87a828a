package io.gridshed.client.operator;

import java.util.Map;

/**
 * How an event's load returns, by its plan and, after the end, by its measurements. An excess is the amount above a limit that
 * the hard end, duration limits, opt-outs, exemptions or a cancel force. A sum over regions adds their peaks.
 *
 * @param rampMwPerMinute the most load that returns in a minute
 * @param rampExcessMwPerMinute above the event's own limit, or what the fleet's limit leaves to it
 * @param leaseExcessMwPerMinute the same if all leases expired, as after the loss of a cell
 * @param feederExcessMw by feeder, above the event's part of its limit
 */
public record LoadReturn(
        double peakReboundMw,
        double rampMwPerMinute,
        double reboundExcessMw,
        double rampExcessMwPerMinute,
        double leaseExcessMwPerMinute,
        Map<String, Double> feederExcessMw) {}
