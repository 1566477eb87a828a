package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.deque.html.axecore.playwright.AxeBuilder;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** One tab of the console. Closing it fails if a script threw, the policy was violated, or another host was asked. */
final class ConsoleTab implements AutoCloseable {
    private static final Path SCREENSHOT_DIRECTORY = Path.of("target", "console-screenshots");

    final Page page;
    private final List<String> defects = new ArrayList<>();

    ConsoleTab(BrowserContext context, String url) {
        page = context.newPage();
        page.setDefaultTimeout((double) ConsoleCluster.TIMEOUT.toMillis());
        page.onPageError(defects::add);
        page.onConsoleMessage(message -> {
            if (message.type().equals("error") && !message.text().startsWith("Failed to load resource")) {
                defects.add(message.text());
            }
        });
        page.onRequest(request -> {
            if (!request.url().startsWith(url)) {
                defects.add("Request to " + request.url());
            }
        });
        page.navigate(url);
    }

    ConsoleTab signIn(String token) {
        fillField("Token", token);
        page.keyboard().press("Enter");
        return this;
    }

    Locator findButton(String name) {
        return page.getByRole(
                AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true));
    }

    void clickButton(String name) {
        findButton(name).click();
    }

    /** Clicks the first link with that name. */
    void clickLink(String name) {
        page.getByRole(AriaRole.LINK, new Page.GetByRoleOptions().setName(name).setExact(true))
                .first()
                .click();
    }

    /** Fills the control whose label starts with {@code label}. An open dialog follows the page in the document. */
    void fillField(String label, String value) {
        page.getByLabel(Pattern.compile("^" + label.replaceAll("[()]", "\\\\$0")))
                .last()
                .fill(value);
    }

    /** Waits until the element that {@code selector} names contains each of {@code expectedTexts}. */
    void awaitText(String selector, String... expectedTexts) {
        for (String expected : expectedTexts) {
            PlaywrightAssertions.assertThat(page.locator(selector)).containsText(expected);
        }
    }

    void awaitCount(String selector, int expectedCount) {
        PlaywrightAssertions.assertThat(page.locator(selector)).hasCount(expectedCount);
    }

    /** Saves a screenshot, and checks the page with axe-core in both color schemes. */
    void inspectPage(String screenshotName) {
        for (ColorScheme scheme : List.of(ColorScheme.LIGHT, ColorScheme.DARK)) {
            page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(scheme));
            assertThat(new AxeBuilder(page).setLegacyMode(true).analyze().getViolations())
                    .as("accessibility violations of page=%s, scheme=%s", screenshotName, scheme)
                    .map(rule ->
                            rule.getId() + ": " + rule.getNodes().getFirst().getHtml() + " "
                                    + rule.getNodes().getFirst().getFailureSummary())
                    .isEmpty();
        }
        page.screenshot(new Page.ScreenshotOptions()
                .setFullPage(true)
                .setPath(SCREENSHOT_DIRECTORY.resolve(screenshotName + ".png")));
    }

    @Override
    public void close() {
        page.context().close();
        assertThat(defects).isEmpty();
    }
}
