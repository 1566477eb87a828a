package io.gridshed.migration;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.migration.proto.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes and reads the one field that the entries of every log and version have. */
public final class Checkpoints {
    private Checkpoints() {}

    /** Returns the checkpoint of the center's log and of a control log, which have one version. */
    public static byte[] createCurrentEntry() {
        return createEntry(CellStateMachine.FORMAT.currentVersion());
    }

    static byte[] createEntry(int formatVersion) {
        return Checkpoint.newBuilder().setFormatVersion(formatVersion).build().toByteArray();
    }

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
