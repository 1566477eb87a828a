package io.gridshed.client.payments;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one run books for one event or season. */
public record PaymentItem(
        @Nullable String eventId, @Nullable String season, long lineCount, long amountCents, List<EnergyPool> pools) {}
