package io.gridshed.simulator.deterministic.model;

import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.simulator.history.ReferenceClock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Who is exempt: an exemption covers the devices that it names, and each device that is or later comes into a home that
 * it names. It then covers that device whatever happens to it, until the exemption expires or is removed.
 */
public final class ExemptionModel {
    /**
     * @param removals at the center for all devices, or at a region for those that it owns
     * @param isListRow whether this is one import of a medical list's row. Its imports create one exemption or several.
     */
    public record Entry(Operation operation, ExemptionRequest request, List<Operation> removals, boolean isListRow) {}

    /** The error of region time that the device protocol allows. */
    private static final long EXPIRY_MARGIN_MICROS = 1_000_000;

    private final RegistryModel registry;

    private final List<Entry> entries = new ArrayList<>();

    ExemptionModel(RegistryModel registry) {
        this.registry = registry;
    }

    /** The reason of {@code request} identifies the exemption. */
    public Entry addExemption(Operation operation, ExemptionRequest request) {
        entries.add(new Entry(operation, request, new ArrayList<>(), /* isListRow= */ false));
        return entries.getLast();
    }

    /** @param removals of all exemptions with the reason of {@code request}; the caller adds later ones */
    public void addListRow(Operation operation, ExemptionRequest request, List<Operation> removals) {
        entries.add(new Entry(operation, request, removals, /* isListRow= */ true));
    }

    /** Returns an acknowledged exemption that forbids {@code curtailment}. */
    Optional<ExemptionRequest> findViolatedExemption(Curtailment curtailment) {
        return entries.stream()
                .filter(entry -> isCovered(
                        entry, curtailment.deviceId(), curtailment.timeMicros(), Operation::getAcknowledgedMicros))
                .filter(entry -> entry.request().eventId() == null
                        || entry.request().eventId().equals(curtailment.eventId()))
                .map(Entry::request)
                .findFirst();
    }

    /** Returns the differences from {@code reasons}, those of the device's exemptions after all changes were delivered. */
    public List<String> compareExemptions(String deviceId, List<String> reasons, long fromMicros, long toMicros) {
        List<String> differences = new ArrayList<>();
        for (Entry entry : entries) {
            boolean isListed = reasons.contains(entry.request().reason());
            if (!isListed
                    && entry.request().eventId() == null
                    && isCovered(entry, deviceId, toMicros, Operation::getCommittedMicros)) {
                differences.add("lacks " + entry.request());
            } else if (isListed
                    && entries.stream()
                            .filter(other -> other.request().equals(entry.request()))
                            .noneMatch(other -> mayBeCovered(other, deviceId, fromMicros))) {
                differences.add("must not have " + entry.request());
            }
        }
        return differences;
    }

    /** Returns whether every order of the operations that are complete at {@code timeMicros} covers the device then. */
    private boolean isCovered(
            Entry entry, String deviceId, long timeMicros, ToLongFunction<Operation> getCompletionMicros) {
        Operation operation = entry.operation();
        if (getCompletionMicros.applyAsLong(operation) >= timeMicros
                || timeMicros >= findEarliestEndMicros(entry, deviceId)) {
            return false;
        }
        if (entry.request().deviceIds().contains(deviceId)) {
            return true;
        }
        Register<String> home = registry.getRegister(deviceId, RegistryModel.HOME_ID);
        Register<String> region = registry.getRegister(deviceId, RegistryModel.REGION);
        List<String> homeIds = entry.request().homeIds();
        long sentMicros = operation.getSentMicros();
        long committedMicros = operation.getCommittedMicros();
        if (!operation.isAtCenter()) {
            return homeIds.containsAll(home.findDeliveredValues(sentMicros, committedMicros))
                    && region.findDeliveredValues(sentMicros, committedMicros).equals(Set.of(operation.getSite()));
        }
        if (homeIds.containsAll(home.findCommittedValues(sentMicros, committedMicros))
                && !region.findCommittedValues(sentMicros, committedMicros).contains("")) {
            return true;
        }
        return home.listWrites().stream()
                .map(Register.Write::operation)
                .filter(change -> change.getSentMicros() >= committedMicros
                        && getCompletionMicros.applyAsLong(change) < timeMicros)
                .map(Operation::getCommittedMicros)
                .filter(changeMicros ->
                        entry.removals().stream().allMatch(removal -> changeMicros < removal.getSentMicros()))
                .anyMatch(changeMicros -> homeIds.containsAll(home.findCommittedValues(changeMicros, changeMicros)));
    }

    private long findEarliestEndMicros(Entry entry, String deviceId) {
        Register<String> region = registry.getRegister(deviceId, RegistryModel.REGION);
        return entry.removals().stream()
                .filter(removal -> !removal.isRefused())
                .filter(removal ->
                        removal.getCommittedMicros() >= entry.operation().getSentMicros())
                .filter(removal -> removal.isAtCenter()
                        || region.findDeliveredValues(removal.getSentMicros(), removal.getCommittedMicros())
                                .contains(removal.getSite()))
                .mapToLong(Operation::getSentMicros)
                .reduce(getExpiryMicros(entry) - EXPIRY_MARGIN_MICROS, Math::min);
    }

    private boolean mayBeCovered(Entry entry, String deviceId, long timeMicros) {

        Set<String> homeIds = registry.getRegister(deviceId, RegistryModel.HOME_ID)
                .findDeliveredValues(entry.operation().getSentMicros(), timeMicros);
        return !entry.operation().isRefused()
                && timeMicros - EXPIRY_MARGIN_MICROS < getExpiryMicros(entry)
                && (entry.isListRow()
                        || entry.removals().stream()
                                .noneMatch(removal -> removal.isAtCenter() && removal.isAcknowledged()))
                && (entry.request().deviceIds().contains(deviceId)
                        || !Collections.disjoint(homeIds, entry.request().homeIds()));
    }

    private static long getExpiryMicros(Entry entry) {
        Instant until = entry.request().until();
        return until == null ? Operation.NEVER : ReferenceClock.toMicros(until);
    }
}
