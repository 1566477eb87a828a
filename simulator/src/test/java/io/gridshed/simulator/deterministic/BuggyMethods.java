package io.gridshed.simulator.deterministic;

import io.gridshed.agent.platform.DurableState;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.ReadingBlock;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The faulty logic that the methods rewritten for an {@link InjectedBug} call. */
public final class BuggyMethods {
    private BuggyMethods() {}

    public static Optional<?> findNothing() {
        return Optional.empty();
    }

    public static CompletableFuture<?> completeAtOnce() {
        return CompletableFuture.completedFuture(null);
    }

    public static CompletableFuture<?> assumeCapacity() {
        return CompletableFuture.completedFuture(
                CapacityQuote.newBuilder().setCapacityWatts(1e5).build());
    }

    public static DurableState dropSequenceNumber(DurableState state) {
        return new DurableState(SequenceNumber.ZERO, state.hasEnded(), state.isOptedOut(), state.optOutCounter());
    }

    public static ReleaseToken createTokenForAnyState(DesiredState state) {
        return new ReleaseToken(
                state.sequenceNumber(),
                state.action() instanceof Action.Release release ? release.releaseAtMillis() : 0);
    }

    public static void addEveryCopy(ReadingBlock block, int deviceIndex, int intervalOffset, int wattHours) {
        block.addCorrection(
                deviceIndex, intervalOffset, block.getEnergyWattHours(deviceIndex, intervalOffset) + wattHours);
    }

    public static boolean isNewRevision(CellEvent event) {
        return event.isRunning()
                && (event.rounds().isEmpty()
                        || event.rounds().getLast().eventRevision()
                                != event.getSpec().getRevision());
    }

    /** Emits a call of the method {@code name} of this class, whose arguments are on the stack. */
    static CodeBuilder emitCall(CodeBuilder code, String name) {
        Method method = Arrays.stream(BuggyMethods.class.getMethods())
                .filter(candidate -> candidate.getName().equals(name))
                .findFirst()
                .orElseThrow();
        return code.invokestatic(
                ClassDesc.of(BuggyMethods.class.getName()),
                name,
                MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .describeConstable()
                        .orElseThrow());
    }
}
