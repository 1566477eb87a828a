package io.gridshed.connector.ocpp;

import com.google.common.base.CharMatcher;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The directive that a profile call carries out. It is part of the message identifier, so that a charger's log names it. */
public record CommandId(SequenceNumber sequenceNumber, String eventId, boolean isShortening) {
    private static final Pattern MESSAGE_ID = Pattern.compile("\\w+:([0-9a-z]{1,12}):([0-9a-z]{1,12})([:-])(.*)");
    private static final CharMatcher UNSAFE_CHARACTERS =
            CharMatcher.inRange('-', 'z').and(CharMatcher.isNot('\\')).negate();

    /** Returns null for another call's identifier. The event's identifier may be truncated. */
    public static @Nullable CommandId parseMessageId(String messageId) {
        Matcher match = MESSAGE_ID.matcher(messageId);
        return match.matches()
                ? new CommandId(
                        new SequenceNumber(
                                Long.parseLong(match.group(1), Character.MAX_RADIX),
                                Long.parseLong(match.group(2), Character.MAX_RADIX)),
                        match.group(4),
                        match.group(3).equals("-"))
                : null;
    }

    String formatSuffix() {
        return ":" + Long.toString(sequenceNumber.epoch(), Character.MAX_RADIX) + ":"
                + Long.toString(sequenceNumber.index(), Character.MAX_RADIX) + (isShortening ? "-" : ":")
                + UNSAFE_CHARACTERS.replaceFrom(eventId, '_');
    }
}
