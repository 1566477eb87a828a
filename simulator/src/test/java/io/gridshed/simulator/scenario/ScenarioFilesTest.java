package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.fault.ServerSelector;
import io.gridshed.simulator.fault.ServerStep;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioFilesTest {
    private static final Path SCENARIO_DIRECTORY = Path.of("..", "scenarios");
    private static final Path PEAK_EVENT = SCENARIO_DIRECTORY.resolve("peak-event.yaml");

    @TempDir
    private Path directory;

    static List<Path> listScenarioFiles() throws IOException {
        try (Stream<Path> files = Files.list(SCENARIO_DIRECTORY)) {
            return files.filter(file -> file.toString().endsWith(".yaml")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScenarioFiles")
    void readsEveryScenarioOfTheRepository(Path file) {
        Scenario scenario =
                ScenarioFiles.readScenario(file, ScenarioFiles.Overrides.NONE).scenario();

        assertThat(file).hasFileName(scenario.name() + ".yaml");
        assertThat(scenario.timeline()).isNotEmpty();
    }

    @Test
    void resolvesTheConnectedCountAndFeederEvents() {
        ScenarioFiles.Resolved resolved = ScenarioFiles.readScenario(
                Path.of("../scenarios/national-event.yaml"), new ScenarioFiles.Overrides(null, 5_000_000, Map.of()));

        assertThat(resolved.scenario().fleet().permanentlyOfflineFraction()).isEqualTo(0.9);
        assertThat(resolved.document().at("/timeline/0/target_mw").asDouble()).isBetween(41.0, 41.1);
        assertThat(resolved.document().path("timeline").findValuesAsText("feeder"))
                .hasSize(2000)
                .doesNotHaveDuplicates();
        assertThat(ScenarioFiles.resolveScenario(resolved.document().deepCopy(), ScenarioFiles.Overrides.NONE)
                        .document())
                .isEqualTo(resolved.document());
    }

    @Test
    void claimsEveryPromiseThatTheGuaranteesListForAScenario() throws IOException {
        var rowPattern = Pattern.compile("scenario run scenarios/(\\S+) [^|]*\\| ([^|]+) \\|");
        List<MatchResult> rows = rowPattern
                .matcher(Files.readString(Path.of("../docs/reference/guarantees.md")))
                .results()
                .toList();
        checkState(!rows.isEmpty(), "docs/reference/guarantees.md lists no scenario");

        assertThat(rows).allSatisfy(row -> {
            Path file = SCENARIO_DIRECTORY.resolve(row.group(1));
            assertThat(ScenarioFiles.readScenario(file, ScenarioFiles.Overrides.NONE)
                            .scenario()
                            .promises())
                    .as(row.group(1))
                    .containsAll(parsePromises(row.group(2)));
        });
    }

    @Test
    void scalesTargetsWithTheDeviceCount() {
        var overrides = new ScenarioFiles.Overrides(7L, 1_000_000, Map.of("fleet.exempt_fraction", "0.25"));

        Scenario scenario = ScenarioFiles.readScenario(PEAK_EVENT, overrides).scenario();

        var submit = (Step.ByOperator) scenario.timeline().getFirst().action();
        assertThat(((OperatorStep.SubmitEvent) submit.step()).targetMw()).isEqualTo(90);
        assertThat(scenario.seed()).isEqualTo(7);
        assertThat(scenario.fleet().exemptFraction()).isEqualTo(0.25);
    }

    @Test
    void bindsServerSelectorsGivenAsFiltersOrNames() throws IOException {
        Scenario scenario =
                readWithStep("{at_s: 1, action: partition_link, from: {region: east, role: leader}, to: center}");

        assertThat(scenario.timeline().getLast().action())
                .isEqualTo(new Step.OnServers(new ServerStep.PartitionLink(
                        new ServerSelector(null, "east", null, null, ServerSelector.Role.LEADER, null, null, null),
                        new ServerSelector(null, "center", null, null, ServerSelector.Role.ALL, null, null, null),
                        ServerStep.Direction.BOTH,
                        0)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {at_s: 1, action: cancel_event, event_id: E1, ramp: 3}          | unknown key 'ramp'
            {at_s: 1, action: cancel_events}                                | action=cancel_events is unknown
            {action: cancel_event, event_id: E1}                            | at_s is missing
            {at_s: 9999, action: cancel_event, event_id: E1}                | at_s=9999.0 is after duration_s
            {at_s: 1, action: resume_server, servers: old_leader}           | no earlier step has save_as=old_leader
            {at_s: 1, action: pause_server, servers: {region: mars}}        | region=mars is not in
            {at_s: 1, after_step: x, action: cancel_event, event_id: E1}    | no earlier step has step_id=x
            {at_s: 700, action: replay_request, original_at_s: 31}          | no earlier request has at_s=31.0
            """)
    void namesTheCauseOfAnInvalidStep(String step, String expectedMessage) {
        assertThatThrownBy(() -> readWithStep(step))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("edited.yaml", "timeline[3]", expectedMessage);
    }

    @Test
    void namesAnInvalidRegion() throws IOException {
        Path file = Files.writeString(
                directory.resolve("edited.yaml"), Files.readString(PEAK_EVENT).replace("north", "North"));

        assertThatThrownBy(() -> ScenarioFiles.readScenario(file, ScenarioFiles.Overrides.NONE))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("edited.yaml", "region=North", "lowercase");
    }

    @Test
    void drawsTheSameRandomFaultsFromTheSameSeed() {
        assertThat(drawRandomFaults(1)).hasSizeGreaterThan(100).isEqualTo(drawRandomFaults(1));
        assertThat(drawRandomFaults(1)).isNotEqualTo(drawRandomFaults(2));
    }

    /** Parses "All", a range such as "P1 to P6", or a list such as "P7, P8". */
    private static Collection<Promise> parsePromises(String text) {
        List<Promise> promises = Pattern.compile("P\\d+")
                .matcher(text)
                .results()
                .map(match -> Promise.valueOf(match.group()))
                .toList();
        if (text.equals("All")) {
            return EnumSet.range(Promise.P1, Promise.P10);
        }
        return text.contains(" to ") ? EnumSet.range(promises.getFirst(), promises.getLast()) : promises;
    }

    private static List<Step> drawRandomFaults(long seed) {
        var overrides =
                new ScenarioFiles.Overrides(seed, null, Map.of("random_faults", "{end_s: 600, mean_gap_s: 10}"));
        return ScenarioFiles.readScenario(PEAK_EVENT, overrides).scenario().timeline();
    }

    private Scenario readWithStep(String step) throws IOException {
        Path file = Files.writeString(directory.resolve("edited.yaml"), Files.readString(PEAK_EVENT) + "  - " + step);
        return ScenarioFiles.readScenario(file, ScenarioFiles.Overrides.NONE).scenario();
    }
}
