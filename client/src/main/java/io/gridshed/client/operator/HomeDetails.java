package io.gridshed.client.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A home with what each of its devices is doing.
 *
 * @param devices empty for a home that is exempt but not enrolled yet
 * @param exemptions those of the home or of any of its devices; absent if the caller may not read them
 */
public record HomeDetails(
        String homeId,
        List<DeviceDetails> devices,
        @Nullable List<Exemption> exemptions) {}
