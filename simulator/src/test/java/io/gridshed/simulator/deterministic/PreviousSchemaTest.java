package io.gridshed.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.GeneratedFile;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.simulator.deterministic.runtime.PreviousSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class PreviousSchemaTest {
    private static final Map<String, Descriptor> MESSAGES = new HashMap<>();
    private static final Map<String, MethodDescriptor> METHODS = new HashMap<>();

    @BeforeAll
    static void loadDescriptors() throws IOException, ReflectiveOperationException {
        for (ClassPath.ClassInfo type :
                ClassPath.from(PreviousSchemaTest.class.getClassLoader()).getTopLevelClassesRecursive("io.gridshed")) {
            if (type.getPackageName().contains(".proto") && GeneratedFile.class.isAssignableFrom(type.load())) {
                var file =
                        (FileDescriptor) type.load().getMethod("getDescriptor").invoke(null);
                file.getMessageTypes().forEach(PreviousSchemaTest::addMessage);
                file.getServices()
                        .forEach(service -> service.getMethods()
                                .forEach(
                                        method -> METHODS.put(service.getFullName() + "/" + method.getName(), method)));
            }
        }
    }

    @Test
    void everyFieldOfThePreviousReleaseKeepsItsNumberAndType() {
        List<String> changedFields = new ArrayList<>();
        PreviousSchema.getMessages()
                .forEach((name, previous) -> previous.getFieldList().forEach(field -> {
                    FieldDescriptor present =
                            MESSAGES.containsKey(name) ? MESSAGES.get(name).findFieldByNumber(field.getNumber()) : null;
                    if (present == null || !describeType(present.toProto()).equals(describeType(field))) {
                        changedFields.add(name + "." + field.getName());
                    }
                }));

        assertThat(PreviousSchema.getMessages()).hasSizeGreaterThan(300);
        assertThat(changedFields).isEmpty();
    }

    @Test
    void everyMethodOfThePreviousReleaseKeepsItsSignature() {
        assertThat(PreviousSchema.getMethods())
                .isNotEmpty()
                .allSatisfy((name, previous) -> assertThat(METHODS.get(name))
                        .as(name)
                        .extracting(MethodDescriptor::toProto)
                        .isEqualTo(previous));
    }

    @Test
    void findsAndRemovesAFieldThatThePreviousReleaseLacks() {
        RegionStatus previous = RegionStatus.newBuilder()
                .setEpoch(3)
                .putRunningEventRevisions("E1", 2)
                .build();
        RegionStatus present = previous.toBuilder().setClusterVersion(7).build();

        assertThat(PreviousSchema.listNewFields(previous)).isEmpty();
        assertThat(PreviousSchema.listNewFields(present))
                .singleElement()
                .asString()
                .endsWith("RegionStatus.cluster_version");
        assertThat(PreviousSchema.removeNewFields(present)).isEqualTo(previous);
    }

    private static String describeType(FieldDescriptorProto field) {
        return field.getLabel() + " " + field.getType() + " " + field.getTypeName() + " " + field.hasOneofIndex();
    }

    private static void addMessage(Descriptor message) {
        MESSAGES.put(message.getFullName(), message);
        message.getNestedTypes().forEach(PreviousSchemaTest::addMessage);
    }
}
