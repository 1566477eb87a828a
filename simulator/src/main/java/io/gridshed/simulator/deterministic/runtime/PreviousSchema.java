package io.gridshed.simulator.deterministic.runtime;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.MethodDescriptorProto;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The messages and RPC methods of release 0.3.0. {@code protoc --descriptor_set_out} has written the resource from its {@code .proto} files.
 */
public final class PreviousSchema {
    private static final Map<String, DescriptorProto> MESSAGES = new TreeMap<>();
    private static final SetMultimap<String, Integer> FIELD_NUMBERS = HashMultimap.create();
    private static final SetMultimap<String, Integer> ENUM_NUMBERS = HashMultimap.create();
    private static final Map<String, MethodDescriptorProto> METHODS = new TreeMap<>();

    static {
        for (FileDescriptorProto file : readDescriptors().getFileList()) {
            addTypes(file.getPackage(), file.getMessageTypeList(), file.getEnumTypeList());
            file.getServiceList()
                    .forEach(service -> service.getMethodList()
                            .forEach(method -> METHODS.put(
                                    file.getPackage() + "." + service.getName() + "/" + method.getName(), method)));
        }
    }

    private PreviousSchema() {}

    public static boolean hasMethod(String fullMethodName) {
        return METHODS.containsKey(fullMethodName);
    }

    /** Returns the messages by their full names. */
    public static Map<String, DescriptorProto> getMessages() {
        return Collections.unmodifiableMap(MESSAGES);
    }

    /** Returns the methods by their full names. */
    public static Map<String, MethodDescriptorProto> getMethods() {
        return Collections.unmodifiableMap(METHODS);
    }

    /** Returns the names of the fields and enum values that {@code message} has set, and that the release lacks. */
    public static Set<String> listNewFields(Message message) {
        Set<String> names = new TreeSet<>();
        var _ = removeNewFields(message, names);
        return names;
    }

    /** Returns {@code message} as the release would read it. */
    @SuppressWarnings("unchecked") // A builder builds its own type.
    public static <T> T removeNewFields(T message) {
        return message instanceof Message typed ? (T) removeNewFields(typed, new HashSet<>()) : message;
    }

    private static Message removeNewFields(Message message, Set<String> removedNames) {
        Set<Integer> knownNumbers =
                FIELD_NUMBERS.get(message.getDescriptorForType().getFullName());
        Message.Builder known = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> {
            if (!knownNumbers.contains(field.getNumber())) {
                removedNames.add(field.getFullName());
            } else if (value instanceof List<?> values) {
                values.forEach(element -> known.addRepeatedField(field, convertValue(element, removedNames)));
            } else {
                known.setField(field, convertValue(value, removedNames));
            }
        });
        return known.build();
    }

    /** The release keeps an unknown enum value as a number. */
    private static Object convertValue(Object value, Set<String> removedNames) {
        if (value instanceof EnumValueDescriptor constant
                && !ENUM_NUMBERS.containsEntry(constant.getType().getFullName(), constant.getNumber())) {
            removedNames.add(constant.getFullName());
        }
        return value instanceof Message child ? removeNewFields(child, removedNames) : value;
    }

    private static void addTypes(String scope, List<DescriptorProto> messages, List<EnumDescriptorProto> enums) {
        enums.forEach(type -> type.getValueList()
                .forEach(value -> ENUM_NUMBERS.put(scope + "." + type.getName(), value.getNumber())));
        for (DescriptorProto message : messages) {
            String name = scope + "." + message.getName();
            MESSAGES.put(name, message);
            message.getFieldList().forEach(field -> FIELD_NUMBERS.put(name, field.getNumber()));
            addTypes(name, message.getNestedTypeList(), message.getEnumTypeList());
        }
    }

    private static FileDescriptorSet readDescriptors() {
        try {
            return FileDescriptorSet.parseFrom(
                    Resources.toByteArray(Resources.getResource(PreviousSchema.class, "previous-release.desc")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
