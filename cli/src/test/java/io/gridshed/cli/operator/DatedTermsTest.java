package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A request for a rate or a resource takes effect as it is stated, or is refused. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DatedTermsTest {
    private Path directory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path workDirectory) throws IOException {
        directory = workDirectory;
        ClusterInitializer.initializeCluster(
                ClusterDirectory.locateCluster(directory.resolve("cluster")),
                InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, 300));
        cluster = new InProcessCluster(directory.resolve("cluster"), SystemTimeSource.INSTANCE);
        cluster.awaitRegions();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsTheMethodUntilTheMarketChanges() throws IOException {
        cluster.runForJson("resource set methods --market caiso --method caiso_5_in_10 --from 2020-06-01");
        cluster.runForJson("resource set methods --market caiso --commitment-mw 2 --from 2020-07-01");
        cluster.runForJson("resource set methods --market pjm --from 2020-08-01");

        assertThat(cluster.runForJson("resource list").findValuesAsText("method"))
                .endsWith("caiso_5_in_10", "caiso_5_in_10", "pjm_4_of_5");
    }

    @Test
    void refusesARemovalThatRemovesNothing() throws IOException {
        cluster.runForJson(
                "device import", writeFile("device_id,region,device_type,rated_kw,home_id\nd,north,battery,5,00123"));
        cluster.runForJson("resource set members --market pjm --from 2020-01-01");
        cluster.runForJson("resource set members --from 2020-06-01 --add-homes", writeFile("home_id\n00123"));

        assertThat(cluster.runCli("resource set members --remove-homes", writeFile("home_id\n123"))
                        .err())
                .contains("home_id=123");
        assertThat(cluster.runCli("resource set members --from 2020-05-01 --remove-homes", writeFile("home_id\n00123"))
                        .err())
                .contains("joins the resource only at 2020-06-01");
        for (int repetition = 0; repetition < 2; repetition++) {
            cluster.runForJson("resource set members --from 2020-06-01 --remove-homes", writeFile("home_id\n00123"));
        }
        assertThat(cluster.runCli("resource members members").out()).doesNotContain("00123");
    }

    @Test
    void resolvesAProgramsNameInAnotherLetterCase() throws IOException {
        cluster.runForJson("program set heating --usd-per-event 1 --rates-from 2020-06-01");
        cluster.runForJson("program set Heating --usd-per-event 2 --rates-from 2020-07-01 --min-rest 1h");
        cluster.runForJson("program set Default --usd-per-event 3 --rates-from 2020-07-01");
        cluster.runForJson(
                "device import", writeFile("device_id,region,device_type,rated_kw,program\nh,north,battery,5,HEATING"));

        assertThat(cluster.runForJson("program list").findValuesAsText("name")).containsExactly("default", "heating");
        assertThat(cluster.runForJson("payment rates").findValuesAsText("program"))
                .containsExactly("default", "heating", "heating");
        assertThat(cluster.runForJson("device show h").findValuesAsText("program"))
                .containsExactly("heating");
    }

    @Test
    void refusesADateWithoutARate() {
        assertThat(cluster.runCli("program set cooling --rates-from 2020-06-01").exitStatus())
                .isEqualTo(ExitStatus.INVALID_INPUT);
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("input.csv"), content + "\n");
    }
}
