package io.gridshed.protocol.oscore;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable view of the OSCORE option (RFC 8613, section 6.1) of a received message. Not thread-safe. */
public final class OscoreOption {
    /** Stands for an absent Partial IV. */
    public static final long NO_PARTIAL_IV = -1;

    private static final int MAX_PARTIAL_IV_LENGTH = 5;
    private static final int PARTIAL_IV_LENGTH_MASK = 0x07;
    private static final int KID_FLAG = 0x08;
    private static final int KID_CONTEXT_FLAG = 0x10;
    private static final int RESERVED_FLAGS = 0xE0;

    private final ByteReader reader = new ByteReader();
    private long partialIv;
    private long kid;
    private int kidContextOffset;
    private int kidContextLength;

    /** Parses the option of a message that has one, or throws {@link MalformedMessageException}. */
    public void parseOption(CoapMessage message) {
        reader.openRange(message.getArray(), message.getOscoreOffset(), message.getOscoreLength());
        int flags = reader.getRemaining() == 0 ? 0 : reader.readByte();
        int partialIvLength = flags & PARTIAL_IV_LENGTH_MASK;
        if ((flags & RESERVED_FLAGS) != 0 || partialIvLength > MAX_PARTIAL_IV_LENGTH) {
            throw new MalformedMessageException("OSCORE flags=" + flags + " use reserved values");
        }
        partialIv = partialIvLength == 0 ? NO_PARTIAL_IV : reader.readBigEndian(partialIvLength);
        if (partialIvLength != getPartialIvLength(partialIv)) {
            throw new MalformedMessageException("partialIv=" + partialIv + " has a leading zero byte");
        }
        kidContextLength = (flags & KID_CONTEXT_FLAG) == 0 ? -1 : reader.readByte();
        kidContextOffset = reader.skipBytes(Math.max(kidContextLength, 0));
        int kidLength = reader.getRemaining();
        boolean hasKid = (flags & KID_FLAG) != 0;
        if (kidLength > (hasKid ? OscoreId.MAX_LENGTH : 0)) {
            throw new MalformedMessageException("kid length=" + kidLength + " is invalid with flags=" + flags);
        }
        kid = hasKid ? OscoreId.packId(reader.readBigEndian(kidLength), kidLength) : OscoreId.NONE;
    }

    public long getPartialIv() {
        return partialIv;
    }

    /** Returns the kid as an {@link OscoreId}, or {@link OscoreId#NONE}. */
    public long getKid() {
        return kid;
    }

    public boolean hasKidContext() {
        return kidContextLength >= 0;
    }

    public byte @Nullable [] copyKidContext() {
        return kidContextLength < 0
                ? null
                : Arrays.copyOfRange(reader.getArray(), kidContextOffset, kidContextOffset + kidContextLength);
    }

    /**
     * Writes the option as the last one of a message, and the payload marker.
     *
     * @param previousOptionNumber the number of the option written before, or 0
     */
    public static void writeOption(
            ByteWriter output, int previousOptionNumber, long partialIv, long kid, byte @Nullable [] kidContext) {
        int partialIvLength = getPartialIvLength(partialIv);
        int kidLength = kid == OscoreId.NONE ? 0 : OscoreId.getLength(kid);
        int flags =
                partialIvLength | (kid == OscoreId.NONE ? 0 : KID_FLAG) | (kidContext == null ? 0 : KID_CONTEXT_FLAG);
        int length =
                flags == 0 ? 0 : 1 + partialIvLength + (kidContext == null ? 0 : 1 + kidContext.length) + kidLength;
        Coap.writeOptionHeader(output, Coap.OPTION_OSCORE - previousOptionNumber, length);
        if (flags != 0) {
            output.writeByte(flags).writeBigEndian(partialIv, partialIvLength);
            if (kidContext != null) {
                output.writeByte(kidContext.length).writeBytes(kidContext);
            }
            output.writeBigEndian(kid, kidLength);
        }
        output.writeByte(Coap.PAYLOAD_MARKER);
    }

    /** Returns the length of the shortest encoding, in which 0 takes one byte. */
    static int getPartialIvLength(long partialIv) {
        return partialIv == NO_PARTIAL_IV ? 0 : Math.max(1, Long.BYTES - Long.numberOfLeadingZeros(partialIv) / 8);
    }
}
