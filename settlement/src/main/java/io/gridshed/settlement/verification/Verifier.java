package io.gridshed.settlement.verification;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes an event's result rows, one page of devices at a time.
 *
 * <p>The computation has two passes. First call {@link #sumControls} on every page and combine the results with
 * {@link ControlSums#mergeSums}. Then call {@link #computeRows} on every page. A page is a list of participants in
 * ascending order of device index, within a range of a few thousand indexes. Immutable and thread-safe.
 */
public final class Verifier {
    /** The number of device indexes in a page of a published result. */
    public static final int PAGE_SIZE = 2048;

    /** The rows of a page, and its contribution to the version's totals. */
    public record VerifiedPage(
            VerificationParameters parameters,
            List<ResultRow> rows,
            UnitStatistics statistics,
            TreatedSums treatedSums) {}

    /**
     * A row with the values that led to it.
     *
     * @param baselineWh the baseline of each interval from the window's start to the end of the rebound period; null
     *     where undefined
     * @param rampInBaselineWh the same for the ramp-in, from the start of any long row that reaches into it; null in method version 1
     */
    public record Explanation(
            ResultRow row,
            DeviceReadings readings,
            List<@Nullable Double> baselineWh,
            @Nullable List<@Nullable Double> rampInBaselineWh) {}

    final VerificationParameters parameters;
    final @Nullable ResourceSums resource;
    final RuleCalendar methodCalendar;
    final RuleCalendar averageCalendar;
    /** The fallback of {@code control_group}; for other methods, the method's own calendar. */
    final RuleCalendar fallbackCalendar;

    private final List<ReferenceDay> days = new ArrayList<>();

    public Verifier(VerificationParameters parameters) {
        this(parameters, /* resource= */ null);
    }

    /** @param resource if the participants are the groups of one market resource. It is not thread-safe. */
    public Verifier(VerificationParameters parameters, @Nullable ResourceSums resource) {
        this.parameters = parameters;
        this.resource = resource;
        DayMatchingRule rule = DayMatchingRule.getRule(parameters.method());
        DayMatchingRule averageRule = DayMatchingRule.getRule(BaselineMethod.AVERAGE_10);
        methodCalendar = new RuleCalendar(rule, parameters, days);
        averageCalendar = rule.equals(averageRule) ? methodCalendar : new RuleCalendar(averageRule, parameters, days);
        fallbackCalendar = parameters.method() == BaselineMethod.CONTROL_GROUP
                ? new RuleCalendar(DayMatchingRule.getRule(BaselineMethod.PJM_4_OF_5), parameters, days)
                : methodCalendar;
    }

    /** Returns every range of intervals that a row can depend on. The ranges may overlap. */
    public List<IntervalRange> listInputRanges() {
        return days.stream().map(ReferenceDay::loadedIntervals).toList();
    }

    /** Returns whether the look-back has as many baseline days as the method selects from. */
    public boolean hasFullSelection() {
        return (methodCalendar.dayCalendars.isEmpty() ? List.of(methodCalendar) : methodCalendar.dayCalendars)
                .stream().allMatch(calendar -> calendar.candidateDays.size() >= calendar.selection.latestCount());
    }

    public List<ControlSums> sumControls(List<Participant> page, ReadingLoader loader) {
        return parameters.method() == BaselineMethod.CONTROL_GROUP
                ? createPageVerifier(page, loader, List.of()).sumControls(page)
                : List.of();
    }

    public VerifiedPage computeRows(List<Participant> page, ReadingLoader loader, List<ControlSums> controlSums) {
        return createPageVerifier(page, loader, controlSums).computeRows(page);
    }

    /**
     * Returns a function that computes the same rows as {@link #computeRows}, each with its readings and baseline. A whole
     * page of those may not fit in memory. Apply it to each participant once, in the order of {@code page}.
     */
    public Function<Participant, Explanation> createExplainer(
            List<Participant> page, ReadingLoader loader, List<ControlSums> controlSums) {
        return createPageVerifier(page, loader, controlSums)::explainRow;
    }

    /** Passes the shape of each participant's inputs under a day-matching method, and its device index, to {@code consumer}. */
    public void forEachShape(List<Participant> page, ReadingLoader loader, ObjIntConsumer<InputShape> consumer) {
        var device = new DeviceInputs(this, createPageReadings(page, loader));
        page.forEach(
                participant -> consumer.accept(InputShape.readShape(device, participant), participant.deviceIndex()));
    }

    /** Adds the adjustment periods of {@code page} to the resource's sums. Call it on every page before {@link #computeRows}. */
    public void sumAdjustmentPeriods(List<Participant> page, ReadingLoader loader) {
        if (!ResourceSums.sharesAdjustment(methodCalendar)) {
            return;
        }
        var device = new DeviceInputs(this, createPageReadings(page, loader));
        for (Participant participant : page) {
            if (!participant.hasBatteryType()) {
                device.selectDevice(participant);
                EventDay.readDays(device, device.methodProfiles, participant).forEach(requireNonNull(resource)::addDay);
            }
        }
    }

    private PageVerifier createPageVerifier(
            List<Participant> page, ReadingLoader loader, List<ControlSums> controlSums) {
        return new PageVerifier(this, createPageReadings(page, loader), controlSums);
    }

    private PageReadings createPageReadings(List<Participant> page, ReadingLoader loader) {
        return new PageReadings(loader, page.isEmpty() ? 0 : page.getLast().deviceIndex() + 1, days);
    }
}
