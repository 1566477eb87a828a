package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.Directive;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a charger hold the profile of its newest directive, and confirms a directive only once the charger has accepted it. */
final class ProfileReconciler {
    private static final long CLEAR_RETRY_DELAY_MILLIS = 10_000;
    private static final long SET_RETRY_DELAY_MILLIS = 120_000;
    private static final long RESUME_TIMEOUT_MILLIS = 15_000;
    private static final long RESUME_PROFILE_MILLIS = 60_000;

    private record ProfileWrite(
            Directive directive, @Nullable ChargingProfile profile) {}

    private final OcppContext context;
    private final OcppDialect dialect;
    private final AttachedDevice device;
    private final CallChannel calls;
    private final ChargerSetup setup;
    private final ChargerClock clock;
    private final CurtailmentLog curtailments;
    private final ProfilePlanner planner;

    /** Null while it is unknown what the charger holds. */
    private @Nullable ProfileWrite accepted;

    private long clearRetryMillis;
    private long setRetryMillis;
    private long lastPausedMillis;
    private long resumeSentMillis;

    ProfileReconciler(
            OcppContext context,
            OcppDialect dialect,
            AttachedDevice device,
            CallChannel calls,
            ChargerSetup setup,
            ChargerClock clock,
            CurtailmentLog curtailments) {
        this.context = context;
        this.dialect = dialect;
        this.device = device;
        this.calls = calls;
        this.setup = setup;
        this.clock = clock;
        this.curtailments = curtailments;
        planner = new ProfilePlanner(context, device.getProfile().deviceId());
        forgetProfile(context.getRegionMillis());
    }

    /** After a connect or a boot, the charger may hold any earlier profile or none. */
    void forgetProfile(long nowMillis) {
        accepted = null;
        clearRetryMillis = 0;
        setRetryMillis = 0;
        lastPausedMillis = nowMillis;
        planner.stopProbe(nowMillis);
    }

    boolean isCurtailable(long nowMillis) {
        return !clock.hasVerificationTimedOut() && !setup.hasSeveralOutlets() && nowMillis >= setRetryMillis;
    }

    boolean isProbing() {
        return planner.isProbing();
    }

    void recordPower(int powerWatts, long nowMillis) {
        planner.recordPower(powerWatts, accepted == null ? null : accepted.profile(), nowMillis);
    }

    /** Sends the call that the newest directive needs, if any, and returns whether it did. The channel must be idle. */
    boolean trySendDirective(long nowMillis) {
        Directive directive = device.findLastDirective().orElse(null);
        if (directive == null) {
            return false;
        }
        if (!directive.isCurtailment() || !isCurtailable(nowMillis)) {
            planner.stopProbe(nowMillis);
            return trySendWrite(new ProfileWrite(directive, null), nowMillis);
        }
        if (directive.isShortening()) {
            planner.stopProbe(nowMillis);
            return trySendWrite(new ProfileWrite(directive, shortenAcceptedProfile(directive, nowMillis)), nowMillis);
        }
        // The charger keeps its profile meanwhile, so that a reconnect causes no load step.
        return setup.isIdentified()
                && trySendWrite(
                        new ProfileWrite(directive, planner.planProfile(directive, setup.getModel(), nowMillis)),
                        nowMillis);
    }

    /**
     * Some chargers stay suspended after a limit of 0 A until they get a higher one, or ignore the first such limit. Sends
     * a short limit of the rated power, once after each pause; the directive is then written again.
     */
    boolean trySendResume(long suspendedSinceMillis, long nowMillis) {
        ChargingProfile active = curtailments.findActiveProfile(nowMillis);
        if (planner.isProbing() || (active != null && active.limitWatts() == 0)) {
            lastPausedMillis = nowMillis;
        }
        if (accepted == null
                || resumeSentMillis > lastPausedMillis
                || Math.max(suspendedSinceMillis, lastPausedMillis) > nowMillis - RESUME_TIMEOUT_MILLIS) {
            return false;
        }
        int ratedWatts =
                Math.max(device.getProfile().ratedWatts(), context.settings().getMinChargingWatts());
        accepted = null;
        resumeSentMillis = nowMillis;
        calls.sendCall(
                createSetProfile(new ChargingProfile(ratedWatts, 0, nowMillis + RESUME_PROFILE_MILLIS), nowMillis),
                _ -> {});
        context.recordProblem(device.getProfile().deviceId(), "suspended");
        return true;
    }

    private @Nullable ChargingProfile shortenAcceptedProfile(Directive directive, long nowMillis) {
        ChargingProfile held = accepted == null ? null : accepted.profile();
        if (held == null) {
            return null;
        }
        var shortened = new ChargingProfile(
                held.limitWatts(),
                held.startMillis(),
                Math.min(held.endMillis(), directive.endMillis() - ChargerClock.TOLERANCE_MILLIS));
        return shortened.isActiveAt(nowMillis) ? shortened : null;
    }

    private boolean trySendWrite(ProfileWrite write, long nowMillis) {
        if (write.equals(accepted)) {
            return false;
        }
        ChargingProfile profile = write.profile();
        Directive directive = write.directive();
        boolean isAllowed = profile == null
                ? nowMillis >= clearRetryMillis
                : clock.isVerified() && device.findDirective().equals(Optional.of(directive));
        if (isAllowed) {
            accepted = null;
            calls.sendCall(
                    profile == null ? dialect.createClearProfile() : createSetProfile(profile, nowMillis),
                    new CommandId(directive.sequenceNumber(), directive.eventId(), directive.isShortening())
                            .formatSuffix(),
                    result -> handleResult(write, result.path("status").asText()));
        }
        return isAllowed;
    }

    private void handleResult(ProfileWrite write, String status) {
        long nowMillis = context.getRegionMillis();
        if (status.equals("Accepted") || (write.profile() == null && status.equals("Unknown"))) {
            accepted = write;
            curtailments.addChange(nowMillis, write.directive().sequenceNumber(), write.profile());
            boolean hasEnded = write.directive().endMillis() - ChargerClock.TOLERANCE_MILLIS < nowMillis + 1000;
            if (write.profile() != null
                    || !write.directive().isCurtailment()
                    || write.directive().isShortening()
                    || hasEnded) {
                device.confirmDirective(write.directive());
            }
        } else if (write.profile() == null) {
            clearRetryMillis = nowMillis + CLEAR_RETRY_DELAY_MILLIS;
            context.recordProblem(device.getProfile().deviceId(), "clear_rejected");
        } else {
            setRetryMillis = nowMillis + SET_RETRY_DELAY_MILLIS;
            context.recordProblem(device.getProfile().deviceId(), "profile_rejected");
        }
    }

    private OcppRequest createSetProfile(ChargingProfile profile, long nowMillis) {
        return dialect.createSetProfile(profile, setup.getRateUnit(), context.settings(), nowMillis);
    }
}
