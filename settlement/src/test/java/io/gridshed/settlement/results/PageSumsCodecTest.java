package io.gridshed.settlement.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.gridshed.proto.results.ControlSumsList;
import io.gridshed.proto.results.ResultSummaryMessage;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.ControlSumsCodec;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fills every number of the messages, so that a field that a class gains or its conversion omits fails the test. */
class PageSumsCodecTest {
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");
    private static final VerificationParameters PARAMETERS = new VerificationParameters(
            BaselineMethod.CONTROL_GROUP,
            START,
            START.plusSeconds(3600),
            3600,
            ZoneOffset.UTC,
            List.of(),
            List.of(),
            45,
            1);

    private int nextValue = 1;

    @Test
    void convertsEveryFieldOfASummary() {
        var message = (ResultSummaryMessage) fillMessage(ResultSummaryMessage.newBuilder());

        ResultSummary summary = ResultSummary.fromProto(message, PARAMETERS);

        assertThat(summary.toProto()).isEqualTo(message);
        assertThat(summary)
                .usingRecursiveAssertion()
                .ignoringFields("parameters", "treated.positions", "treated.rowWeights", "rows.flags")
                .allFieldsSatisfy(value -> !(value instanceof Number number) || number.doubleValue() != 0);
    }

    @Test
    void convertsEveryFieldOfControlSums() {
        var message = (ControlSumsList) fillMessage(ControlSumsList.newBuilder());

        assertThat(ControlSumsCodec.encodeSums(ControlSumsCodec.decodeSums(message)))
                .isEqualTo(message);
    }

    private Message fillMessage(Message.Builder builder) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (!field.isRepeated()) {
                builder.setField(field, createValue(builder, field));
                continue;
            }
            int count = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    ? 1
                    : field.getName().equals("flag_counts")
                            ? ResultFlag.values().length
                            : PARAMETERS.computeComparedRange().countIntervals();
            for (int index = 0; index < count; index++) {
                builder.addRepeatedField(field, createValue(builder, field));
            }
        }
        return builder.build();
    }

    private Object createValue(Message.Builder parent, FieldDescriptor field) {
        int value = nextValue++;
        return switch (field.getJavaType()) {
            case INT -> Integer.valueOf(value);
            case LONG -> Long.valueOf(value);
            case DOUBLE -> Double.valueOf(value);
            case BOOLEAN -> true;
            case STRING -> "thermostat";
            default -> fillMessage(parent.newBuilderForField(field));
        };
    }
}
