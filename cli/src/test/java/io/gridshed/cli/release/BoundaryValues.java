package io.gridshed.cli.release;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Changes one field of a message, at any depth, to a boundary value. Other new fields get values that were seen under their names. */
final class BoundaryValues {
    private static final List<Long> NUMBERS = List.of(
            0L,
            1L,
            -1L,
            1L << 31,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            CellInputs.MAX_TIME_MILLIS,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    private static final List<Double> FRACTIONS =
            List.of(0.0, -1.0, Double.MIN_VALUE, Double.MAX_VALUE, Double.POSITIVE_INFINITY, Double.NaN);
    private static final List<String> TEXTS =
            List.of("", " ", "\0", "unknown", "x".repeat(64), "ä".repeat(33), "x".repeat(70_000));
    private static final List<ByteString> BYTES = List.of(
            ByteString.EMPTY,
            ByteString.copyFrom(new byte[] {-1, -1, -1, -1, -1, -1, -1, 127}),
            Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0, Integer.MAX_VALUE, -1)));
    private static final int MAX_FILL_DEPTH = 3;
    private static final int MAX_KNOWN_COUNT = 200;

    private final Random random;
    private final ListMultimap<String, Object> knownValues = ArrayListMultimap.create();
    private String lastChange = "";

    BoundaryValues(Random random) {
        this.random = random;
    }

    /** Returns the path and value of the last changed field. */
    String getLastChange() {
        return lastChange;
    }

    void learnValues(Message message) {
        message.getAllFields().forEach((field, content) -> {
            for (Object value : field.isRepeated() ? (List<?>) content : List.of(content)) {
                if (value instanceof Message child) {
                    learnValues(child);
                } else if (knownValues.get(formatKey(field)).size() < MAX_KNOWN_COUNT) {
                    knownValues.put(formatKey(field), value);
                }
            }
        });
    }

    Message changeField(Message message) {
        lastChange = "";
        return changeField(message.toBuilder());
    }

    private Message changeField(Message.Builder message) {
        List<FieldDescriptor> presentFields =
                listChangeableFields(message.getAllFields().keySet());
        List<FieldDescriptor> fields = presentFields.isEmpty() || random.nextInt(3) == 0
                ? listChangeableFields(message.getDescriptorForType().getFields())
                : presentFields;
        if (fields.isEmpty()) {
            return message.build();
        }
        FieldDescriptor field = selectValue(fields);
        lastChange += "." + field.getName();
        if (!field.isRepeated()) {
            return message.setField(
                            field,
                            changeValue(message, field, message.hasField(field) ? message.getField(field) : null))
                    .build();
        }
        List<Object> values = new ArrayList<>((List<?>) message.getField(field));
        int index = random.nextInt(values.size() + 1);
        if (index == values.size()) {
            values.add(changeValue(message, field, null));
        } else if (random.nextInt(4) == 0) {
            lastChange += " has another length";
            values = random.nextBoolean()
                    ? List.of()
                    : List.copyOf(Lists.newArrayList(Iterables.concat(values, values)));
        } else {
            values.set(index, changeValue(message, field, values.get(index)));
        }
        return message.setField(field, values).build();
    }

    private Object changeValue(Message.Builder parent, FieldDescriptor field, @Nullable Object present) {
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            return changeField(
                    present == null
                            ? fillMessage(parent.newBuilderForField(field), 1)
                            : ((Message) present).toBuilder());
        }
        Object value = switch (field.getJavaType()) {
            case INT -> Ints.saturatedCast(selectValue(NUMBERS));
            case LONG -> selectValue(NUMBERS);
            case FLOAT -> selectValue(FRACTIONS).floatValue();
            case DOUBLE -> selectValue(FRACTIONS);
            case STRING -> selectValue(TEXTS);
            case BYTE_STRING -> selectValue(BYTES);
            case ENUM -> selectValue(field.getEnumType().getValues());
            default -> random.nextBoolean();
        };
        lastChange += "=" + Ascii.truncate(value.toString(), 24, "...");
        return value;
    }

    private Message.Builder fillMessage(Message.Builder message, int depth) {
        List<FieldDescriptor> fields =
                new ArrayList<>(message.getDescriptorForType().getFields());
        // The last field of a oneof stays.
        Collections.shuffle(fields, random);
        for (FieldDescriptor field : fields) {
            List<Object> known = knownValues.get(formatKey(field));
            Object value = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    ? (depth < MAX_FILL_DEPTH
                            ? fillMessage(message.newBuilderForField(field), depth + 1)
                                    .build()
                            : null)
                    : (known.isEmpty() ? null : selectValue(known));
            if (value != null) {
                message.setField(field, field.isRepeated() ? List.of(value) : value);
            }
        }
        return message;
    }

    /** Another format must stop a replica, which could otherwise diverge. */
    private static List<FieldDescriptor> listChangeableFields(Collection<FieldDescriptor> fields) {
        return fields.stream()
                .filter(field -> !field.getName().equals("format_version"))
                .toList();
    }

    private static String formatKey(FieldDescriptor field) {
        return field.getName() + " "
                + (field.getJavaType() == FieldDescriptor.JavaType.ENUM
                        ? field.getEnumType().getFullName()
                        : field.getJavaType());
    }

    private <T> T selectValue(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
