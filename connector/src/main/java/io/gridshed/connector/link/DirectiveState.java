package io.gridshed.connector.link;

import com.google.common.primitives.Longs;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import org.jspecify.annotations.Nullable;

/**
 * The rules of the device protocol for equipment that holds one curtailment with an absolute end. Immutable.
 *
 * @param startByMillis the region time from which {@code directive} must not start a curtailment; 0 for no limit
 */
record DirectiveState(Directive directive, long startByMillis, SendPermit permit) {
    /**
     * When a curtailment may be sent without another read. Both times are monotonic.
     *
     * @param readMillis at most the start of the read barrier behind the state
     */
    record SendPermit(long readMillis, long deadlineMillis) {
        static final SendPermit NONE = new SendPermit(Long.MIN_VALUE, Long.MIN_VALUE);

        boolean isValid(long nowMillis, long fenceMillis) {
            return nowMillis < deadlineMillis && readMillis > fenceMillis;
        }

        SendPermit mergeWith(SendPermit other) {
            return new SendPermit(
                    Math.max(readMillis, other.readMillis), Math.max(deadlineMillis, other.deadlineMillis));
        }
    }

    /**
     * Returns the result of {@code state} arriving after {@code previous}, which is null for the first one.
     *
     * @param running the curtailment that the equipment has accepted and is under now, or null
     */
    static DirectiveState applyState(
            @Nullable DirectiveState previous, DesiredState state, SendPermit permit, @Nullable Directive running) {
        SequenceNumber number = state.sequenceNumber();
        if (previous != null && !number.isNewerThan(previous.directive.sequenceNumber())) {
            return number.equals(previous.directive.sequenceNumber())
                    ? new DirectiveState(previous.directive, previous.startByMillis, previous.permit.mergeWith(permit))
                    : previous;
        }
        Directive directive;
        if (state.isCurtailment()) {
            directive = new Directive(
                    number,
                    state.eventId(),
                    state.getCurtailment(),
                    state.comfortLimit(),
                    state.notBeforeMillis(),
                    state.expiresAtMillis());
        } else if ((previous == null || previous.directive.isCurtailment())
                && running != null
                && running.eventId().equals(state.eventId())) {
            long endMillis = Longs.min(
                    running.endMillis(),
                    previous == null ? Long.MAX_VALUE : previous.directive.endMillis(),
                    state.getReleaseAtMillis());
            directive = new Directive(
                    number,
                    state.eventId(),
                    running.curtailment(),
                    running.comfortLimit(),
                    running.startMillis(),
                    endMillis,
                    /* isShortening= */ true);
        } else {
            directive = Directive.createRelease(number, state.eventId());
        }
        return new DirectiveState(directive, state.startByMillis(), permit);
    }

    /** Returns whether this is a curtailment that must be neither started nor continued at region time {@code upperMillis}. */
    boolean isOver(long upperMillis, boolean isRunning) {
        return directive.isCurtailment()
                && (upperMillis >= directive.endMillis()
                        || (!isRunning && startByMillis != 0 && upperMillis >= startByMillis));
    }

    /** Returns a release with the same sequence number, which no repetition of the state replaces. */
    DirectiveState endCurtailment() {
        return new DirectiveState(Directive.createRelease(directive.sequenceNumber(), directive.eventId()), 0, permit);
    }
}
