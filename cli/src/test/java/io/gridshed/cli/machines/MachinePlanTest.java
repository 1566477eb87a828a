package io.gridshed.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachinePlanTest {
    private static final List<String> SERVERS = List.of("s1", "s2", "s3", "s4");
    private static final String POWER_CUT = "{at_s: 5, action: cut_server_power, servers: all, after_step: cancel}";

    @Test
    void assignsNodesToHostsInTurn() throws Exception {
        MachinePlan plan = createPlan(SERVERS.subList(0, 3), "[]");

        assertThat(plan.createConfig().nodes())
                .map(node -> node.id() + "@" + node.publicHost())
                .containsExactly("center-1@s1", "north-1@s2", "north-2@s3", "north-3@s1");
        assertThat(plan.computeDigest()).isNotEqualTo(createPlan(SERVERS, "[]").computeDigest());
    }

    @Test
    void refusesWhatOnlyOneMachineCanRun() {
        String timeline =
                "[{at_s: 0, action: submit_event, event_id: E1, target_mw: 1, end_at_s: 60}, {at_s: 5, action: cancel_event, event_id: E1, step_id: cancel, trigger: {added_device_fraction: 0.5, timeout_s: 5}}, "
                        + POWER_CUT + "]";

        assertThatThrownBy(() -> createPlan(SERVERS, timeline)).hasMessageContaining("at_s=5.0 waits for a trigger");
        assertThatThrownBy(() ->
                        createPlan(SERVERS.subList(0, 3), "[{at_s: 1, action: partition_link, from: center, to: all}]"))
                .hasMessageContaining("a host for each of the 4 nodes");
    }

    @Test
    void refusesRepeatedAndSurplusHosts() {
        assertThatThrownBy(() -> createPlan(List.of("s1", "f1"), "[]")).hasMessageContaining("each host once");
        assertThatThrownBy(() -> createPlan(List.of("s1", "s2", "s3", "s4", "s5"), "[]"))
                .hasMessageContaining("only 4 nodes");
    }

    private static MachinePlan createPlan(List<String> servers, String timeline) throws URISyntaxException {
        Path file = Path.of(Resources.getResource(MachinePlanTest.class, "machine-faults.yaml")
                .toURI());
        return new MachinePlan(
                ScenarioFiles.readScenario(file, new ScenarioFiles.Overrides(null, null, Map.of("timeline", timeline))),
                servers,
                List.of("f1"),
                "f1",
                7300);
    }
}
