package io.gridshed.centerstate;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;

/** A history of terms that is stored as changes, sorted by start. Each optional field holds until the next change that has it. */
final class DatedFields {
    private DatedFields() {}

    /** Returns the complete terms from each change on. */
    static <T extends Message> List<T> resolveChanges(List<T> changes, Class<T> type) {
        List<T> terms = new ArrayList<>();
        for (T change : changes) {
            terms.add(terms.isEmpty() ? change : mergeChange(terms.getLast(), change, type));
        }
        return terms;
    }

    /** Returns the changes that resolve to {@code terms}, which version 5 stored complete. A field that equals its predecessor is no change. */
    static <T extends Message> List<T> deriveChanges(List<T> terms, Class<T> type) {
        List<T> changes = new ArrayList<>();
        for (int index = 0; index < terms.size(); index++) {
            T current = terms.get(index);
            Message.Builder change = current.toBuilder();
            for (FieldDescriptor field : current.getDescriptorForType().getFields()) {
                if (index == 0 || !field.hasPresence()) {
                    continue;
                }
                if (current.getField(field).equals(terms.get(index - 1).getField(field))) {
                    change.clearField(field);
                } else {
                    change.setField(field, current.getField(field));
                }
            }
            changes.add(type.cast(change.build()));
        }
        return changes;
    }

    private static <T extends Message> T mergeChange(T previous, T change, Class<T> type) {
        return type.cast(previous.toBuilder().mergeFrom(change).build());
    }
}
