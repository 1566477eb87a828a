package io.gridshed.migration;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.gridshed.migration.proto.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads the one field that the entries of every log and version have. */
final class Checkpoints {
    private Checkpoints() {}

    /** Fields are serialized in the order of their numbers, so this reads two bytes of an entry of any size. */
    static int readFormatVersion(byte[] entry) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(entry);
            if (WireFormat.getTagFieldNumber(input.readTag()) != Checkpoint.FORMAT_VERSION_FIELD_NUMBER) {
                throw new IOException("The first field is not format_version");
            }
            return input.readUInt32();
        } catch (IOException e) {
            throw new UncheckedIOException("A log entry is malformed", e);
        }
    }
}
