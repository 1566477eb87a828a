package io.gridshed.cli.console;

import com.google.common.base.Splitter;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The system's Chromium, without a window. {@code GRIDSHED_CHROMIUM} names another program or path. */
final class Chromium implements AutoCloseable {
    private final Playwright playwright;
    private final Browser browser;

    Chromium() {
        Path program = findProgram(Objects.requireNonNullElse(System.getenv("GRIDSHED_CHROMIUM"), "chromium"));
        playwright = Playwright.create(new Playwright.CreateOptions()
                .setEnv(Map.of(
                        "PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD",
                        "1",
                        "PLAYWRIGHT_NODEJS_PATH",
                        findProgram("node").toString())));
        browser = playwright
                .chromium()
                .launch(new BrowserType.LaunchOptions()
                        .setExecutablePath(program)
                        .setArgs(List.of(
                                "--disable-gpu",
                                "--disable-quic",
                                "--disable-background-networking",
                                "--disable-component-update",
                                "--disable-sync")));
        PlaywrightAssertions.setDefaultAssertionTimeout((double) ConsoleCluster.TIMEOUT.toMillis());
    }

    /** Opens {@code url} in a new profile, whose time zone is not the regions'. */
    ConsoleTab openTab(String url, String... otherUrls) {
        return new ConsoleTab(
                browser.newContext(new Browser.NewContextOptions()
                        .setIgnoreHTTPSErrors(true)
                        .setTimezoneId("Asia/Tokyo")
                        .setViewportSize(1366, 768)),
                url,
                otherUrls);
    }

    @Override
    public void close() {
        playwright.close();
    }

    private static Path findProgram(String name) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv("PATH"))
                .map(directory -> Path.of(directory).resolve(name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException("The console's test needs program=" + name + " on the PATH"));
    }
}
