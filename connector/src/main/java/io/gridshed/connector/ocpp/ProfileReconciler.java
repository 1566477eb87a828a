package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a charger hold the profile of its newest directive, and confirms a directive only once the charger has accepted it. */
final class ProfileReconciler {
    private static final long CLEAR_RETRY_DELAY_MILLIS = 10_000;
    private static final long SET_RETRY_DELAY_MILLIS = 120_000;
    private static final long RESUME_PROFILE_MILLIS = 60_000;
    private static final long TRANSACTION_ID_TIMEOUT_MILLIS = 30_000;

    /**
     * @param planned the limit that the directive needs
     * @param profile what the charger is sent, or null for a clear. It omits what a lower limit or the lack of a transaction ensures.
     * @param transaction the one that {@code profile} is for
     */
    private record ProfileWrite(
            Directive directive,
            @Nullable ChargingProfile planned,
            @Nullable ChargingProfile profile,
            OutletMeter.@Nullable Transaction transaction) {
        static ProfileWrite createClear(Directive directive) {
            return new ProfileWrite(directive, null, null, null);
        }
    }

    private record ResumeAttempt(Directive directive, long endMillis) {}

    private final OcppContext context;
    private final OcppDialect dialect;
    private final AttachedDevice device;
    private final CallChannel calls;
    private final ChargerSetup setup;
    private final ChargerClock clock;
    private final OutletMeter outlet;
    private final CurtailmentLog curtailments;
    private final ProfilePlanner planner;
    private final ForeignLimits foreignLimits;
    private final ResumeTracker resumeTracker;

    /** Null while it is unknown what the charger holds. */
    private @Nullable ProfileWrite accepted;

    private @Nullable ResumeAttempt resumeAttempt;
    private OutletMeter.@Nullable Transaction transaction;

    /** Whether the charger has rejected a profile outside a transaction. */
    private boolean isAwaitingTransaction;

    private boolean hasWritten;
    private boolean isStateDelayed;
    private boolean isPauseInherited;
    private boolean isRemoved;
    private long transactionIdDeadlineMillis;
    private long clearRetryMillis;
    private long setRetryMillis;

    ProfileReconciler(
            OcppContext context,
            OcppDialect dialect,
            AttachedDevice device,
            CallChannel calls,
            ChargerSetup setup,
            ChargerClock clock,
            OutletMeter outlet,
            CurtailmentLog curtailments) {
        this.context = context;
        this.dialect = dialect;
        this.device = device;
        this.calls = calls;
        this.setup = setup;
        this.clock = clock;
        this.outlet = outlet;
        this.curtailments = curtailments;
        planner = new ProfilePlanner(context, device.getProfile().deviceId());
        foreignLimits = new ForeignLimits(
                context, dialect, calls, setup, device.getProfile().ratedWatts());
        resumeTracker = new ResumeTracker(outlet, context.getRegionMillis());
        forgetProfile(context.getRegionMillis());
    }

    /** After a connect or a boot, the charger may hold any earlier profile or none. */
    void forgetProfile(long nowMillis) {
        accepted = null;
        resumeAttempt = null;
        isAwaitingTransaction = false;
        transactionIdDeadlineMillis = nowMillis + TRANSACTION_ID_TIMEOUT_MILLIS;
        clearRetryMillis = 0;
        setRetryMillis = 0;
        foreignLimits.invalidateSchedule();
        planner.stopProbe(nowMillis);
    }

    /** From now on the charger is only released. */
    void recordRemoval(long nowMillis) {
        isRemoved = true;
        calls.discardResult();
        forgetProfile(nowMillis);
    }

    /** Records that a removed charger's state waits behind a sample that is never acknowledged. */
    void recordDelayedState() {
        isStateDelayed = true;
    }

    /** Returns whether the charger has accepted a clear, and is not suspended by an earlier profile. */
    boolean isReleased() {
        return accepted != null
                && accepted.profile() == null
                && !(outlet.isSuspended() && resumeTracker.mayHavePaused() && isResumeAllowed());
    }

    boolean isCurtailable(long nowMillis) {
        return !clock.hasVerificationTimedOut() && findExclusion(nowMillis).isEmpty();
    }

    /** Returns why the charger cannot be curtailed, or the empty string. */
    String findExclusion(long nowMillis) {
        if (setup.hasSeveralOutlets()) {
            return "The charger has several outlets, and only one can be metered";
        }
        if (clock.isWrong() && clock.hasVerificationTimedOut()) {
            return "The timestamps of the charger's samples lack a UTC offset, or its clock is wrong, so a profile could outlast its lease";
        }
        if (nowMillis < setRetryMillis) {
            return "The charger has rejected its last SetChargingProfile";
        }
        if (foreignLimits.isScheduleMissing()
                && setup.isIdentified()
                && !planner.needsOnlyPauses(device.findLastDirective().orElse(null), setup.getModel())) {
            return "The charger does not answer GetCompositeSchedule, so a limit above 0 A could raise another. Only a model in qualified_models gets 0 A";
        }
        return transaction != null && foreignLimits.hasQueriedTransaction() && mayReplaceProfile()
                ? "The charger's transaction may have a limit from another management system, which a curtailment would replace"
                : "";
    }

    /** Sends a query that {@link #findExclusion} depends on, if one is due, and returns whether it did. */
    boolean trySendExclusionQuery(long nowMillis) {
        return !setup.hasSeveralOutlets()
                && (foreignLimits.trySendSupportQuery(nowMillis)
                        || (transaction != null
                                && mayReplaceProfile()
                                && foreignLimits.trySendTransactionQuery(nowMillis)));
    }

    boolean isProbing() {
        return planner.isProbing();
    }

    boolean hasResumeAttempt() {
        return resumeAttempt != null;
    }

    /** Takes a current sample of the outlet. {@code powerWatts} is measured, derived or {@link MeterSample#UNKNOWN}. */
    void recordSample(MeterSample sample, int powerWatts, long nowMillis) {
        planner.recordSample(sample, powerWatts, getHeldProfile(), nowMillis);
        resumeTracker.recordSample(sample, nowMillis);
    }

    /** Follows the outlet's transaction, whose end deletes the profile, and its state. */
    void advanceTime(long nowMillis) {
        if (!Objects.equals(transaction, outlet.getTransaction())) {
            // A transaction that only gets its name is the same one.
            if (outlet.getTransaction() == null || (transaction != null && transaction.id() != null)) {
                foreignLimits.forgetTransaction();
            }
            transaction = outlet.getTransaction();
            isAwaitingTransaction = false;
            setRetryMillis = 0;
            foreignLimits.invalidateSchedule();
            planner.stopProbe(nowMillis);
        }
        foreignLimits.recordPower(outlet.getPowerWatts());
        if (accepted == null && !hasWritten && device.findRunningCurtailment().isPresent()) {
            foreignLimits.recordOwnProfile();
        }
        ChargingProfile active = findActiveProfile(nowMillis);
        if (active != null && active.limitWatts() == 0) {
            resumeTracker.recordPause(nowMillis);
        }
        resumeTracker.advanceTime(nowMillis);
    }

    /** Sends the call that the newest directive needs, if any, and returns whether it did. The channel must be idle. */
    boolean trySendDirective(long nowMillis) {
        Directive directive = device.findLastDirective().orElse(null);
        if (directive == null || isResuming(directive, nowMillis)) {
            return false;
        }
        resumeTracker.recordDirective(directive);
        if (isRemoved || !directive.isCurtailment() || !isCurtailable(nowMillis)) {
            planner.stopProbe(nowMillis);
            return !mayKeepProfile(directive, nowMillis)
                    && trySendWrite(ProfileWrite.createClear(directive), nowMillis);
        }
        if (directive.isShortening()) {
            planner.stopProbe(nowMillis);
            return !keepUnknownProfile(directive, nowMillis)
                    && trySendWrite(shortenAcceptedWrite(directive, nowMillis), nowMillis);
        }
        // The charger keeps its profile meanwhile, so that a reconnect causes no load step.
        return setup.isIdentified() && !isTransactionIdDue(nowMillis) && trySendCurtailment(directive, nowMillis);
    }

    /** Sends the highest limit that the directive and other profiles allow. It stays until the charger charges, or expires. */
    boolean trySendResume(long nowMillis) {
        if (accepted == null
                || planner.isProbing()
                || setup.hasSeveralOutlets()
                || !resumeTracker.isAttemptDue(nowMillis)) {
            return false;
        }
        long endMillis = nowMillis + RESUME_PROFILE_MILLIS;
        if (foreignLimits.trySendQuery(endMillis, nowMillis)) {
            return true;
        }
        if (mayReplaceProfile() && foreignLimits.trySendTransactionQuery(nowMillis)) {
            return true;
        }
        int minWatts = context.settings().getMinChargingWatts();
        int limitWatts = Math.min(
                Math.max(device.getProfile().ratedWatts(), minWatts),
                foreignLimits.isScheduleMissing() ? minWatts : foreignLimits.findAllowedWatts(nowMillis, endMillis));
        ChargingProfile planned = accepted.planned();
        if (planned != null && planned.isActiveAt(nowMillis)) {
            limitWatts = Math.min(limitWatts, planned.limitWatts());
            endMillis = Math.min(endMillis, planned.endMillis());
        }
        resumeTracker.recordAttempt(endMillis);
        if (limitWatts < minWatts || !isResumeAllowed()) {
            return false;
        }
        resumeAttempt = new ResumeAttempt(accepted.directive(), endMillis);
        accepted = null;
        calls.sendCall(createSetProfile(new ChargingProfile(limitWatts, 0, endMillis), nowMillis), _ -> {});
        context.recordProblem(device.getProfile().deviceId(), "suspended");
        return true;
    }

    /** Delayed samples, as in an outage of the cell, do not end a profile that was written on a verified clock and is still due. */
    private boolean mayKeepProfile(Directive directive, long nowMillis) {
        return accepted != null
                && findActiveProfile(nowMillis) != null
                && !clock.isWrong()
                && !setup.hasSeveralOutlets()
                && directive.isCurtailment()
                && Objects.equals(directive.curtailment(), accepted.directive().curtailment())
                && directive.startMillis() <= nowMillis
                && directive.endMillis() >= accepted.directive().endMillis();
    }

    /**
     * After a reconnect in a cancel's ramp, a write could start a curtailment, and a clear would end the ramp. So the charger keeps
     * what it holds until its time in the ramp, and the clear then confirms the release. Returns whether it still does.
     */
    private boolean keepUnknownProfile(Directive directive, long nowMillis) {
        if (accepted != null
                || hasWritten
                || !(directive.curtailment() instanceof Action.ChargingLimit(int limitWatts))) {
            return false;
        }
        var presumed = new ChargingProfile(
                Math.max(limitWatts, context.settings().getMinChargingWatts()),
                0,
                directive.endMillis() - ChargerClock.TOLERANCE_MILLIS);
        if (!presumed.isActiveAt(nowMillis) || presumed.isExceededBy(outlet.getPowerWatts())) {
            return false;
        }
        if (!presumed.equals(curtailments.findActiveProfile(nowMillis))) {
            curtailments.addChange(nowMillis, directive.sequenceNumber(), presumed);
        }
        return true;
    }

    private boolean isResuming(Directive directive, long nowMillis) {
        return resumeAttempt != null
                && resumeAttempt.directive().equals(directive)
                && nowMillis < resumeAttempt.endMillis()
                && resumeTracker.isSuspended();
    }

    /**
     * Returns whether a suspension may be the connector's. Without evidence of a pause, it is not in a transaction that another
     * system has named and may limit, nor on an unlisted charger without a schedule. Without a schedule the resuming limit is the
     * minimum current, which exceeds only a default of 0 A, and only until the charger reports that it charges.
     */
    private boolean isResumeAllowed() {
        boolean isScheduleMissing = foreignLimits.isScheduleMissing();
        if (isScheduleMissing && isStateDelayed) {
            return false;
        }
        boolean isForeignTransaction = transaction != null && transaction.id() != null && mayReplaceProfile();
        return resumeTracker.hasPauseEvidence()
                || (!isForeignTransaction
                        && (!isScheduleMissing || planner.needsOnlyPauses(/* directive= */ null, setup.getModel())));
    }

    private boolean mayReplaceProfile() {
        return !foreignLimits.isTransactionUnlimited()
                && dialect.mayReplaceTransactionProfile(transaction == null ? null : transaction.id());
    }

    private boolean isTransactionIdDue(long nowMillis) {
        return dialect.requiresTransactionId()
                && setup.isStateAnnounced()
                && accepted == null
                && transaction == null
                && nowMillis < transactionIdDeadlineMillis;
    }

    private @Nullable ChargingProfile getHeldProfile() {
        return accepted != null && Objects.equals(accepted.transaction(), transaction) ? accepted.profile() : null;
    }

    private boolean mayHoldLimitBelow(int limitWatts) {
        ChargingProfile held = getHeldProfile();
        return accepted == null || (held != null && held.limitWatts() < limitWatts);
    }

    private @Nullable ChargingProfile findActiveProfile(long nowMillis) {
        ChargingProfile held = getHeldProfile();
        return held != null && held.isActiveAt(nowMillis) ? held : null;
    }

    private boolean trySendCurtailment(Directive directive, long nowMillis) {
        ChargingProfile planned = planner.planProfile(directive, setup.getModel(), nowMillis);
        ChargingProfile profile = isAwaitingTransaction ? null : planned;
        if (profile != null && mayReplaceProfile()) {
            if (foreignLimits.trySendTransactionQuery(nowMillis)) {
                return true;
            }
            if (transaction != null || outlet.isDrawingPower()) {
                return false;
            }
            profile = null;
        }
        if (profile != null && profile.limitWatts() > 0 && !profile.equals(getHeldProfile())) {
            if (!clock.isVerified()) {
                return false;
            }
            if (foreignLimits.trySendQuery(profile.endMillis(), nowMillis)) {
                return true;
            }
            if (!hasWritten && !isPauseInherited && holdsQualifiedPause(directive, nowMillis)) {
                isPauseInherited = true;
                planner.continuePause(directive.eventId());
                return trySendCurtailment(directive, nowMillis);
            }
            ChargingProfile allowed = foreignLimits.restrictProfile(profile, nowMillis);
            // After a clear, the next schedule shows only the other limits.
            boolean isObscured = mayHoldLimitBelow(profile.limitWatts());
            profile = isObscured && !profile.equals(allowed) ? null : allowed;
        }
        return trySendWrite(
                new ProfileWrite(directive, planned, profile, profile == null ? null : transaction), nowMillis);
    }

    /** Only a qualified charger gets 0 A that ends with its lease and outlasts a probe. */
    private boolean holdsQualifiedPause(Directive directive, long nowMillis) {
        return Stream.concat(Stream.of(directive), device.findRunningCurtailment().stream())
                .mapToLong(lease -> lease.endMillis() - ChargerClock.TOLERANCE_MILLIS)
                .anyMatch(endMillis ->
                        endMillis - nowMillis > ExpiryProbe.LIMIT_DURATION_MILLIS + ChargerClock.TOLERANCE_MILLIS
                                && foreignLimits.showsPauseUntil(endMillis, nowMillis));
    }

    private ProfileWrite shortenAcceptedWrite(Directive directive, long nowMillis) {
        ChargingProfile held = getHeldProfile();
        if (held != null) {
            var shortened = new ChargingProfile(
                    held.limitWatts(),
                    held.startMillis(),
                    Math.min(held.endMillis(), directive.endMillis() - ChargerClock.TOLERANCE_MILLIS));
            if (shortened.isActiveAt(nowMillis)) {
                return new ProfileWrite(directive, shortened, shortened, transaction);
            }
        }
        return ProfileWrite.createClear(directive);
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
            boolean isHeldProfileUnknown = accepted == null && resumeAttempt == null;
            if (mayHoldLimitBelow(profile == null ? Integer.MAX_VALUE : profile.limitWatts())) {
                foreignLimits.invalidateSchedule();
            }
            accepted = null;
            resumeAttempt = null;
            hasWritten = true;
            calls.sendCall(
                    profile == null ? dialect.createClearProfile() : createSetProfile(profile, nowMillis),
                    isRemoved
                            ? ""
                            : new CommandId(directive.sequenceNumber(), directive.eventId(), directive.isShortening())
                                    .formatSuffix(),
                    result -> handleResult(write, result.path("status").asText(), isHeldProfileUnknown));
        }
        return isAllowed;
    }

    private void handleResult(ProfileWrite write, String status, boolean wasHeldProfileUnknown) {
        long nowMillis = context.getRegionMillis();
        if (status.equals("Accepted") || (write.profile() == null && status.equals("Unknown"))) {
            accepted = write;
            if (wasHeldProfileUnknown && write.profile() == null && status.equals("Accepted")) {
                resumeTracker.recordPause(nowMillis);
                foreignLimits.recordOwnProfile();
            }
            curtailments.addChange(nowMillis, write.directive().sequenceNumber(), write.planned());
            boolean hasEnded = write.directive().endMillis() - ChargerClock.TOLERANCE_MILLIS < nowMillis + 1000;
            if (write.planned() != null
                    || !write.directive().isCurtailment()
                    || write.directive().isShortening()
                    || hasEnded) {
                device.confirmDirective(write.directive());
            }
        } else if (write.profile() == null) {
            clearRetryMillis = nowMillis + CLEAR_RETRY_DELAY_MILLIS;
            context.recordProblem(device.getProfile().deviceId(), "clear_rejected");
        } else if (!Objects.equals(write.transaction(), transaction)) {
            context.recordProblem(device.getProfile().deviceId(), "transaction_changed");
        } else if (transaction == null && status.equals("Rejected") && !outlet.isDrawingPower()) {
            isAwaitingTransaction = true;
        } else {
            setRetryMillis = nowMillis + SET_RETRY_DELAY_MILLIS;
            context.recordProblem(device.getProfile().deviceId(), "profile_rejected");
        }
    }

    private OcppRequest createSetProfile(ChargingProfile profile, long nowMillis) {
        return dialect.createSetProfile(
                profile,
                transaction == null ? null : transaction.id(),
                setup.getRateUnit(),
                context.settings(),
                nowMillis);
    }
}
