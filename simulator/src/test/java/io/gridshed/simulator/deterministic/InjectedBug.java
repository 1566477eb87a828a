package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.check.Promise;
import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.function.Consumer;

/** Bugs that {@link BugInjectingClassLoader} writes into production methods, with the checker that must catch each. */
public enum InjectedBug {
    NO_REVISION_CHECK_ON_ROUNDS(
            Promise.P3, Patch.replaceBody("cellstate.RoundApplier", "findRejection", "findNothing")),
    NO_READ_BARRIER(Promise.P4, Patch.replaceBody("cell.control.ControlLog", "startReadBarrier", "completeAtOnce")),
    NO_RESTART_RULE(
            Promise.P2,
            new Patch(
                    "replication.consensus.VoteFilter",
                    "isOpen",
                    code -> code.iconst_1().ireturn()),
            new Patch("replication.consensus.VoteFilter", "checkVote", CodeBuilder::return_),
            new Patch(
                    "replication.consensus.VoteFilter",
                    "getMinimumLeaderTerm",
                    code -> code.lconst_0().lreturn())),
    /** The agent takes its own clock for region time: regionTimeMillis = requestSentMillis. */
    EXPIRY_BY_WALL_CLOCK(
            Promise.P5,
            new Patch(
                    "agent.RegionClock",
                    "synchronizeClock",
                    code -> code.lload(3).lstore(1))),
    SEQUENCE_NUMBER_ONLY_IN_MEMORY(
            Promise.P1,
            new Patch(
                    "agent.platform.MemoryStorage",
                    "storeState",
                    code -> BuggyMethods.emitCall(code.aload(1), "dropSequenceNumber")
                            .astore(1))),
    RELEASE_TOKEN_FOR_CURTAILMENT(
            Promise.P2,
            new Patch(
                    "protocol.message.ReleaseToken",
                    "fromState",
                    code -> BuggyMethods.emitCall(code.aload(0), "createTokenForAnyState")
                            .areturn())),
    ACKNOWLEDGEMENT_BEFORE_COMMIT(
            Promise.P7, Patch.replaceBody("gateway.shard.UploadBatcher", "getOldestCommit", "completeAtOnce")),
    NO_DEDUPLICATION_OF_READINGS(
            Promise.P7,
            new Patch(
                    "settlement.readings.ReadingBlock",
                    "addReading",
                    code -> BuggyMethods.emitCall(
                                    code.aload(0).iload(1).iload(2).iload(3), "addEveryCopy")
                            .return_())),
    ROUNDS_IGNORE_EXEMPTIONS(Promise.P6, Patch.ELIGIBILITY_UNCHECKED),
    ROUNDS_IGNORE_SCOPE(Promise.SCOPE, Patch.ELIGIBILITY_UNCHECKED),
    ROUNDS_DEPEND_ON_CENTER(
            Promise.P9,
            new Patch(
                    "dispatch.RoundSchedule",
                    "isRoundDue",
                    code -> BuggyMethods.emitCall(code.aload(0), "isNewRevision")
                            .ireturn())),
    EVENT_ACCEPTED_WITHOUT_QUOTE(
            Promise.P10, Patch.replaceBody("center.reconciliation.CellLink", "fetchQuote", "assumeCapacity"));

    private static volatile InjectedBug activeBug;

    final Promise expectedPromise;

    @SuppressWarnings("ImmutableEnumChecker") // The patches hold stateless lambdas.
    final List<Patch> patches;

    /** Runs {@code prefix} before the body of a method while its bug is active. {@code className} omits io.gridshed. */
    record Patch(String className, String methodName, Consumer<CodeBuilder> prefix) {
        static final Patch ELIGIBILITY_UNCHECKED = new Patch(
                "cellstate.Eligibility", "filterDevices", code -> code.aload(1).areturn());

        /** @param replacementName a method of {@link BuggyMethods} without parameters */
        static Patch replaceBody(String className, String methodName, String replacementName) {
            return new Patch(
                    className,
                    methodName,
                    code -> BuggyMethods.emitCall(code, replacementName).areturn());
        }
    }

    InjectedBug(Promise expectedPromise, Patch... patches) {
        this.expectedPromise = expectedPromise;
        this.patches = List.of(patches);
    }

    /** Called by the rewritten methods. */
    public static boolean isActive(int ordinal) {
        return activeBug == values()[ordinal];
    }

    static void setActiveBug(InjectedBug bug) {
        activeBug = bug;
    }
}
