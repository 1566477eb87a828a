package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore uses whatever the archive and the backup hold, and loses nothing of it unless the operator says so. */
class RestoreSourceEndToEndTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private Path archive;
    private Path backup;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 300);
        archive = cluster.directory.resolvePath("archive");
        backup = directory.resolve("backup");
        runCommand(
                "device import",
                Files.writeString(
                        directory.resolve("devices.csv"),
                        "device_id,region,device_type,rated_kw\nd1,north,battery,5\n"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north/readings", "north"})
    void restoresARegionWhoseLogsAreNotAllArchived(String missingDirectory) throws IOException {
        runCommand("device exempt d1 --reason oxygen");
        eraseSite("north");
        DurableFiles.deleteTree(archive.resolve(missingDirectory));

        assertThat(runCommand("archive restore --site north")).contains("no record of north/readings");

        rebuildNorth();
        assertThat(cluster.runForJson("region status")
                        .at("/regions/0/exempt_count")
                        .asInt())
                .isOne();
    }

    @Test
    void restoresWhatOnlyTheBackupHas() throws IOException {
        loseSitesAfterBackupDuringOutage();

        assertThat(runCommand("backup restore", backup)).contains("center/center", "newer than the archive");

        cluster.startSite("center");
        assertThat(cluster.runForJson("exemption list").findValuesAsText("reason"))
                .containsExactly("oxygen");
        eraseSite("center");
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory("north-1"));
        assertThat(runCommand("backup restore", backup)).contains("Using the archive");
    }

    @Test
    void refusesAnArchiveThatAnEarlierRestoreContinuedWithoutTheBackupsChanges() throws IOException {
        loseSitesAfterBackupDuringOutage();
        runCommand("archive restore --site center,north");
        cluster.startSite("center");
        rebuildNorth();
        // The new history passes the backup's indexes.
        for (int index = 0; index < 10; index++) {
            runCommand("device exempt d1 --reason later" + index);
        }
        eraseSite("center");
        eraseSite("north");

        assertThat(cluster.runCli("backup restore", backup).err())
                .containsPattern("The backup has changes of logs=.center/center, north/control")
                .contains("--ignore-archive");
    }

    @Test
    void comparesABackupWithTheEarlierReturnThatEndsTheArchive() throws IOException {
        Path laterBackup = directory.resolve("later-backup");
        awaitArchive();
        runCommand("backup create", backup);
        runCommand("device exempt d1 --reason oxygen");
        runCommand("backup create", laterBackup);
        runCommand("device exempt d1 --reason dialysis");
        eraseSite("center");
        eraseSite("north");
        runCommand("backup restore --ignore-archive", backup);
        DurableFiles.deleteTree(cluster.directory.resolvePath("nodes"));

        assertThat(cluster.runCli("backup restore", laterBackup).err()).contains("The backup has changes");
        assertThat(runCommand("backup restore", backup)).contains("Every change after");
    }

    private void loseSitesAfterBackupDuringOutage() throws IOException {
        awaitArchive();
        Path temporaryFiles = archive.resolve("center/center/records/tmp");
        Path regionalFiles = archive.resolve("north/control/records/tmp");
        blockWrites(temporaryFiles);
        blockWrites(regionalFiles);
        runCommand("device exempt d1 --reason oxygen");
        runCommand("backup create", backup);
        eraseSite("center");
        eraseSite("north");
        Files.delete(temporaryFiles);
        Files.delete(regionalFiles);
    }

    @Test
    void trustsNoEmptyLocationAndRepeatsAnInterruptedRestore() throws IOException {
        runCommand("backup create", backup);
        runCommand("payment run");
        runCommand("payment approve 1");
        runCommand("region add west");
        eraseSite("center");
        eraseSite("north");
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory("west-1"));
        DurableFiles.deleteTree(archive);

        assertThat(cluster.runCli("backup restore", backup).err()).contains("Mount it", "--ignore-archive");
        assertThat(archive).doesNotExist();

        Path obstacle = Files.createFile(
                Files.createDirectories(archive.resolve("center/center")).resolve("chunks"));
        assertThat(cluster.runCli("backup restore --ignore-archive", backup).exitStatus())
                .isOne();
        Files.delete(obstacle);
        assertThat(cluster.runCli("archive restore --site center,north,west").err())
                .contains("only some logs");
        assertThat(runCommand("backup restore --ignore-archive", backup)).contains("lacks region=west");

        cluster.startSite("center");
        rebuildNorth();
        assertThat(cluster.runCli("device show d1").exitStatus()).isZero();
        checkLostRunIsOffset();
    }

    @Test
    void paysNoRunAgainAfterEverySiteIsRestoredFromAnOldCopy() throws IOException {
        awaitArchive();
        cluster.stopSite("center");
        cluster.stopSite("north");
        Path oldCopy = directory.resolve("old-copy");
        DurableFiles.linkTree(archive, oldCopy);
        cluster.startSite("center");
        cluster.startSite("north");
        awaitNorthState("ready");
        runCommand("payment run");
        runCommand("payment approve 1");
        eraseSite("center");
        eraseSite("north");
        DurableFiles.deleteTree(archive);
        Files.move(oldCopy, archive);

        String messages = runCommand("archive restore --site center,north");

        cluster.startSite("center");
        rebuildNorth();
        checkLostRunIsOffset();
        assertThat(messages).contains("payment reconcile");
    }

    @Test
    void archivesNothingToAFailedMountAfterARestart() throws IOException {
        awaitArchive();
        cluster.stopSite("center");
        Path centerArchive = archive.resolve("center");
        Path unmounted = Files.move(centerArchive, directory.resolve("unmounted"));

        cluster.startSite("center");

        assertThat(cluster.runCli("device remove d1").toString()).contains("Mount the archive");
        assertThat(centerArchive).doesNotExist();
        Files.move(unmounted, centerArchive);
        runCommand("device remove d1");
    }

    @Test
    void restoresACenterThatLacksARegionsImportOnlyWithEverySiteAndAnAcceptedLoss() throws IOException {
        awaitArchive();
        cluster.stopSite("center");
        Path oldCopy = directory.resolve("old-copy");
        DurableFiles.linkTree(archive.resolve("center"), oldCopy);
        cluster.startSite("center");
        Path lostFile = Files.writeString(
                directory.resolve("lost.csv"), "device_id,region,device_type,rated_kw\nd2,north,battery,5\n");
        runCommand("device import", lostFile);
        runCommand("device exempt d1 --reason oxygen --site north");
        // The next record may have been prepared before the exemption.
        int recordCount = listControlRecords().size();
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> listControlRecords().size() > recordCount + 1);
        eraseSite("center");
        DurableFiles.deleteTree(archive.resolve("center"));
        Files.move(oldCopy, archive.resolve("center"));

        assertThat(cluster.runCli("archive restore --accept-data-loss --site center")
                        .err())
                .contains("old copy");
        eraseSite("north");
        assertThat(cluster.runCli("archive restore --site center,north").err()).contains("old copy");
        assertThat(runCommand("archive restore --accept-data-loss --site center,north"))
                .contains("registry changes after", "payment reconcile");

        cluster.startSite("center");
        rebuildNorth();
        JsonNode north = cluster.runForJson("region status").at("/regions/0");
        assertThat(north.get("device_count").asInt()).isEqualTo(2);
        assertThat(north.get("exempt_count").asInt()).isOne();
        runCommand("device import", lostFile);
        runCommand("device exempt d2 --reason dialysis");
        // The center lists the counts of the region's last status report.
        await().atMost(InProcessCluster.TIMEOUT).untilAsserted(() -> {
            JsonNode status = cluster.runForJson("region status").at("/regions/0");
            assertThat(status.get("device_count").asInt()).isEqualTo(2);
            assertThat(status.get("exempt_count").asInt()).isEqualTo(2);
        });
    }

    private void checkLostRunIsOffset() throws IOException {
        Path export = Files.writeString(
                directory.resolve("run-1.csv"),
                "payment_id,run,account_id,home_id,program,amount_cents\nR1-1,1,A1,H1,default,300\n");
        Path output = directory.resolve("difference.csv");
        long runNumber = cluster.runForJson("payment run").get("run").asLong();

        assertThat(runNumber).isGreaterThan(1);
        assertThat(cluster.runCli("payment approve", runNumber).toString()).contains("payment reconcile");
        assertThat(cluster.runCli("payment reconcile", runNumber, export, "--output", output)
                        .err())
                .contains("$3.00 more");
        runCommand("payment reconcile --overpayments reclaim", runNumber, export, "--output", output);
        assertThat(output).content().contains("R" + runNumber + "-1", "-300");
        assertThat(cluster.runCli("payment export", runNumber).exitStatus()).isOne();
        runCommand(
                "payment approve", cluster.runForJson("payment run").get("run").asLong());
    }

    @Test
    void truncatesTheControlLogOnlyAfterTheReadingsLog() throws IOException {
        awaitArchive();
        int intactCount = listControlRecords().size();
        runCommand("device exempt d1 --reason oxygen");
        // An exemption is acknowledged before it is archived, and the test needs a record to damage.
        List<String> recordNames = await().atMost(InProcessCluster.TIMEOUT)
                .until(this::listControlRecords, names -> names.size() > intactCount);
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> listControlRecords().size() > recordNames.size());
        eraseSite("north");
        for (String name : recordNames.subList(intactCount, recordNames.size())) {
            Files.write(archive.resolve("north/control/records").resolve(name), new byte[100]);
        }
        List<String> expectedNames = listControlRecords();
        Path temporaryFiles = archive.resolve("north/readings/records/tmp");
        DurableFiles.deleteTree(temporaryFiles);
        Files.createFile(temporaryFiles);

        assertThat(cluster.runCli("archive restore --accept-data-loss --site north")
                        .exitStatus())
                .isOne();

        assertThat(listControlRecords()).isEqualTo(expectedNames);
        Files.delete(temporaryFiles);
        assertThat(runCommand("archive restore --accept-data-loss --site north"))
                .contains("The changes of north/control after");
    }

    private List<String> listControlRecords() throws IOException {
        return new DirectoryStore(archive).listNames("north/control/records", "");
    }

    @Test
    void refusesAConfigurationThatLacksAnAddedRegion() throws IOException {
        runCommand("region add west");
        eraseSite("center");
        cluster.directory.writeConfig(cluster.config);

        assertThat(cluster.runCli("archive restore --site center").err()).contains("lacks a region", "west-1");
    }

    private void awaitArchive() {
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("archive status").exitStatus() == 0);
    }

    /** Writes need this directory, and reads do not. */
    private static void blockWrites(Path temporaryFiles) {
        await().ignoreExceptionsInstanceOf(IOException.class).untilAsserted(() -> {
            Files.delete(temporaryFiles);
            Files.createFile(temporaryFiles);
        });
    }

    private void rebuildNorth() throws IOException {
        cluster.startSite("north");
        awaitNorthState("needs_rebuild");
        runCommand("region rebuild north --old-nodes-retired --exemptions-reconciled");
        awaitNorthState("ready");
    }

    private void awaitNorthState(String state) {
        await().atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.runCli("region status --json")
                        .parseJson()
                        .at("/regions/0/state")
                        .asText()
                        .equals(state));
    }

    private void eraseSite(String site) throws IOException {
        cluster.stopSite(site);
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory(site + "-1"));
    }

    /** Returns the standard error output. */
    private String runCommand(String command, Object... moreArguments) {
        InProcessCluster.Output output = cluster.runCli(command, moreArguments);
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
        return output.err();
    }
}
