package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fault.ServerSelector;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.step.DeviceStep;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a timeline.
 *
 * @param afterStep the {@code step_id} of an earlier step, from whose start {@code delayMillis} counts
 * @param saveAs the name under which later steps find the selected devices, servers or held messages
 * @param source the step as the file has it
 */
public record Step(
        double atSeconds,
        @Nullable String stepId,
        @Nullable String afterStep,
        double delayMillis,
        @Nullable Trigger trigger,
        @Nullable String saveAs,
        Action action,
        ObjectNode source) {
    private static final List<String> SCHEDULE_KEYS =
            List.of("at_s", "step_id", "after_step", "delay_ms", "trigger", "save_as");
    private static final List<String> DELIVERY_KEYS =
            List.of("via_region", "drop_response", "retry_until_s", "expected_response");

    /** What a step does, by who performs it. */
    public sealed interface Action {}

    public record OnDevices(DeviceStep step) implements Action {}

    public record OnServers(ServerStep step) implements Action {}

    public record ByOperator(OperatorStep step, OperatorStep.Delivery delivery) implements Action {}

    /** Delays a step until that share of the devices being added has received its command, or until the timeout. */
    public record Trigger(
            double addedDeviceFraction,
            @JsonProperty("timeout_s") Double timeoutSeconds) {
        public Trigger {
            checkFraction("added_device_fraction", addedDeviceFraction);
            checkNonNegative("timeout_s", checkPresent("timeout_s", timeoutSeconds));
        }
    }

    record Schedule(
            @JsonProperty("at_s") Double atSeconds,
            @Nullable String stepId,
            @Nullable String afterStep,
            @JsonProperty("delay_ms") double delayMillis,
            @Nullable Trigger trigger,
            @Nullable String saveAs) {
        Schedule {
            checkNonNegative("at_s", checkPresent("at_s", atSeconds));
            checkNonNegative("delay_ms", delayMillis);
            checkArgument(delayMillis == 0 || afterStep != null, "delay_ms=%s needs after_step", delayMillis);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Step parseStep(ObjectNode source) {
        Schedule schedule = bindKeys(source.deepCopy().retain(SCHEDULE_KEYS), Schedule.class);
        return new Step(
                schedule.atSeconds(),
                schedule.stepId(),
                schedule.afterStep(),
                schedule.delayMillis(),
                schedule.trigger(),
                schedule.saveAs(),
                parseAction(source.deepCopy().remove(SCHEDULE_KEYS)),
                source);
    }

    /** Returns the {@code save_as} names that this step refers to. */
    public List<String> getUsedNames() {
        return Stream.of("devices", "servers", "from", "to", "messages")
                .map(source::path)
                .map(selector -> selector.isObject() ? selector.path("subset_of") : selector)
                .filter(JsonNode::isTextual)
                .map(JsonNode::textValue)
                .filter(name -> ServerSelector.ofName(name).subsetOf() != null)
                .toList();
    }

    private static Action parseAction(ObjectNode arguments) {
        String name = checkPresent("action", arguments.get("action")).asText();
        // Both kinds have a step_clock action.
        if (getActionNames(DeviceStep.class).contains(name) && !arguments.has("servers")) {
            return new OnDevices(bindKeys(arguments, DeviceStep.class));
        }
        if (getActionNames(ServerStep.class).contains(name)) {
            return new OnServers(bindKeys(arguments, ServerStep.class));
        }
        checkArgument(
                getActionNames(OperatorStep.class).contains(name),
                "action=%s is unknown; expected one of %s",
                name,
                Stream.of(OperatorStep.class, DeviceStep.class, ServerStep.class)
                        .flatMap(type -> getActionNames(type).stream())
                        .distinct()
                        .toList());
        return new ByOperator(
                bindKeys(arguments.deepCopy().remove(DELIVERY_KEYS), OperatorStep.class),
                bindKeys(arguments.deepCopy().retain(DELIVERY_KEYS), OperatorStep.Delivery.class));
    }

    private static List<String> getActionNames(Class<?> type) {
        return Arrays.stream(Objects.requireNonNull(type.getAnnotation(JsonSubTypes.class))
                        .value())
                .map(JsonSubTypes.Type::name)
                .toList();
    }

    private static <T> T bindKeys(ObjectNode keys, Class<T> type) {
        try {
            return Mappers.JSON.treeToValue(keys, type);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(Mappers.describeError(e), e);
        }
    }
}
