package io.gridshed.center.exemptions;

import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.server.http.BodyBudget;
import io.gridshed.server.node.ConnectionBudget;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Keeps requests for restrictions from taking all connections of a node, or its {@link BodyBudget}. Each holds its share until its devices have
 * confirmed, which takes 12 s if one is offline. Above a limit, a request is therefore answered as pending
 * once it is committed. Only opt-outs are ever shed, when commits cannot keep up. Thread-safe.
 */
final class ExemptionAdmission {
    private static final double WAITING_CONNECTION_FRACTION = 0.1;
    private static final double OPT_OUT_CONNECTION_FRACTION = 0.5;

    private final IntSupplier openFileLimit;
    private final AtomicInteger optOutCount = new AtomicInteger();
    private final AtomicInteger exemptionCount = new AtomicInteger();

    /** Half of the budget, so that the other half is held only for the time of a commit. */
    private final Semaphore freeWaitingBytes;

    ExemptionAdmission(IntSupplier openFileLimit, int bodyBudgetBytes) {
        freeWaitingBytes = new Semaphore(bodyBudgetBytes / 2);
        this.openFileLimit = openFileLimit;
    }

    /** Calls {@code request} with the time for which it may wait for its delivery: {@code deliveryTimeout}, or zero. */
    <T> T runRequest(ExemptionKind kind, int bodyBytes, Duration deliveryTimeout, Function<Duration, T> request) {
        int connectionLimit = ConnectionBudget.Limits.computeCenterLimits(openFileLimit.getAsInt())
                .authenticatedCount();
        AtomicInteger counter = kind == ExemptionKind.OPT_OUT ? optOutCount : exemptionCount;
        int runningCount = counter.incrementAndGet();
        int chargedBytes = bodyBytes > BodyBudget.MAX_FREE_BYTES ? bodyBytes : 0;
        boolean canWait = runningCount <= WAITING_CONNECTION_FRACTION * connectionLimit
                && freeWaitingBytes.tryAcquire(chargedBytes);
        try {
            if (kind == ExemptionKind.OPT_OUT && runningCount > OPT_OUT_CONNECTION_FRACTION * connectionLimit) {
                throw ProblemType.OVERLOADED.createException(
                        "This node is running " + runningCount + " opt-outs, which is its limit. Retry in a second.");
            }
            return request.apply(canWait ? deliveryTimeout : Duration.ZERO);
        } finally {
            counter.decrementAndGet();
            freeWaitingBytes.release(canWait ? chargedBytes : 0);
        }
    }
}
