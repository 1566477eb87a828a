package io.gridshed.client.markets;

import io.gridshed.files.format.Checks;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A resource's terms for the events that start from {@code from} until its next terms. In a request, an absent field keeps the value
 * that is in force at that time, and a present one holds until that field's next change. Another {@code market} resets {@code method}.
 *
 * @param from by default the time of the request
 * @param lossFactor multiplies the measured reduction; initially 1
 * @param source initially the devices
 */
public record MarketResource(
        String name,
        @Nullable Instant from,
        @Nullable Market market,
        @Nullable String zone,
        @Nullable BaselineMethod method,
        @Nullable BigDecimal lossFactor,
        @Nullable BigDecimal commitmentMw,
        @Nullable MeterSource source) {
    public static final String PATH = "/v1/resources";
    public static final String MEMBERS_PATH = PATH + "/{name}/members";

    /** The decimal places of the loss factor and the commitment. */
    public static final int SCALE = 6;

    public MarketResource {
        Checks.checkInput(name != null, "name is required");
        Checks.checkName("name", name);
        Checks.checkName("zone", zone);
        Checks.checkTime("from", from);
        Checks.checkDecimal("loss_factor", lossFactor, 0.5, 1.5, SCALE);
        Checks.checkDecimal("commitment_mw", commitmentMw, 0, 100_000, SCALE);
        Checks.checkInput(
                method == null || (market != null && market.getMethods().contains(method)),
                "method=%s must be given with a market that has it; market=%s".formatted(method, market));
    }
}
