package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes an event in a region of two cells from its creation to a device's proof, while one cell is cut off and returns. */
class ConsoleCellsTest {
    @Test
    void showsRegionsAndMarksWhatACutOffCellLeavesOut(@TempDir Path directory) throws IOException {
        try (var chromium = new Chromium();
                var cluster = new ConsoleCluster(directory.resolve("cluster"), "cells.yaml")) {
            cluster.startServers(/* centerNodeCount= */ 1);
            cluster.startFleet(List.of(), "");
            try (ConsoleTab tab = chromium.openTab(cluster.getConsoleUrl("center"))
                    .signIn(cluster.directory.getSecrets().readAdministratorToken())) {
                tab.awaitText("[aria-label=Regions]", "Cell north-a", "Cell north-b", "south");
                tab.inspectPage("cells-overview");
                createEvent(tab, "E1", "north");
                await().atMost(ConsoleCluster.TIMEOUT)
                        .until(() -> cluster.center
                                        .getEventStatus("E1")
                                        .regions()
                                        .getFirst()
                                        .measuredMw()
                                != null);
                tab.openPage("event?event=E1");
                tab.awaitCount("[aria-label='Regions of the event'] tbody tr", 2);
                tab.awaitText("[aria-label=Rounds]", "north-a", "north-b");
                tab.inspectPage("cells-event");

                cluster.setCutOff("north-b", true);
                tab.awaitText(".alerts", "Region north (cell north-b) is cut off");
                tab.awaitText("main", "Partial, without north-b", "No answer from north (cell north-b)");
                tab.inspectPage("cells-partial");
                createEvent(tab, "E2", "left out of the event: north (cell north-b)");
                assertThat(cluster.center.getEventStatus("E2").event().leftOutCells())
                        .containsExactly("north-b");

                cluster.setCutOff("north-b", false);
                tab.awaitCount(".alerts .alert", 0);
                cluster.runCli("event cancel-all --immediate");
                checkResult(tab);
            }
        }
    }

    private static void createEvent(ConsoleTab tab, String eventId, String expectedReviewText) {
        tab.openPage("events");
        tab.clickLink("New event");
        tab.fillField("Event ID", eventId);
        tab.fillField("Target (MW)", "0.1");
        tab.fillField("Duration (min)", "60");
        tab.clickButton("Preview");
        tab.clickButton("Create event…");
        tab.awaitText("dialog", expectedReviewText);
        tab.clickButton("Dispatch 0.1 MW");
        tab.awaitText("h1", "Event " + eventId);
    }

    private static void checkResult(ConsoleTab tab) {
        tab.openPage("result?event=E1");
        tab.clickButton("Update result…");
        tab.clickButton("Compute");
        tab.awaitText("[aria-label='Regional versions']", "Cell north-a", "Cell north-b");
        tab.awaitCount("[aria-label=Regions] tbody tr", 2);
        tab.inspectPage("cells-result");
        tab.page.locator("[aria-label='Device rows'] a").first().click();
        tab.awaitCount("[aria-label=Checks] .good", 4);
    }
}
