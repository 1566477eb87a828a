package io.gridshed.migration;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the steps of a migration. */
final class SnapshotConverter {
    @FunctionalInterface
    interface Action {
        void runAction() throws IOException;
    }

    private SnapshotConverter() {}

    /** Parses {@code releasedParts} as present messages, and passes all but the last, which ends a snapshot, to each step. */
    static <S, P extends Message> List<P> convertParts(
            S released, Stream<? extends Message> releasedParts, Parser<P> parser, List<MigrationStep<S, P>> steps) {
        List<P> parts = releasedParts
                .map(part -> convertMessage(part, parser))
                .filter(part -> part.getSerializedSize() > 0)
                .collect(toCollection(ArrayList::new));
        P lastPart = parts.removeLast();
        steps.forEach(step -> runStep(step.getClass().getSimpleName(), () -> step.convertState(released, parts)));
        parts.add(lastPart);
        return parts;
    }

    /** Returns the present message with those fields of {@code released} whose numbers it has. */
    static <M extends Message> M convertMessage(Message released, Parser<M> parser) {
        return parseMessage(DiscardUnknownFieldsParser.wrap(parser), released.toByteArray(), "A released message");
    }

    static void runStep(String name, Action action) {
        try {
            action.runAction();
        } catch (IOException | RuntimeException e) {
            throw new IllegalStateException("The migration failed at step=" + name + ": " + e, e);
        }
    }
}
