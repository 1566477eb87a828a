package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.deque.html.axecore.playwright.AxeBuilder;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** One tab of the console. Closing it fails if a script threw, the policy was violated, or another host was asked. */
final class ConsoleTab implements AutoCloseable {
    private static final Path SCREENSHOT_DIRECTORY = Path.of("target", "console-screenshots");

    final Page page;
    private final List<String> defects = new ArrayList<>();

    ConsoleTab(BrowserContext context, String url, String... otherUrls) {
        page = context.newPage();
        page.setDefaultTimeout((double) ConsoleCluster.TIMEOUT.toMillis());
        page.onPageError(defects::add);
        page.onConsoleMessage(message -> {
            if (message.type().equals("error") && !message.text().startsWith("Failed to load resource")) {
                defects.add(message.text());
            }
        });
        page.onRequest(request -> {
            if (Lists.asList(url, otherUrls).stream().noneMatch(request.url()::startsWith)) {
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

    /** Clicks the first link with that name, and waits until its page has replaced the present one. */
    void clickLink(String name) {
        page.getByRole(AriaRole.LINK, new Page.GetByRoleOptions().setName(name).setExact(true))
                .first()
                .click();
        awaitNavigation();
    }

    private void awaitNavigation() {
        awaitCount("main[data-key]:not([data-key='%s'])".formatted(page.evaluate("location.hash")), 0);
    }

    /** Returns the control whose label starts with {@code label}. An open dialog follows the page in the document. */
    Locator findField(String label) {
        return page.getByLabel(Pattern.compile("^" + label.replaceAll("[()]", "\\\\$0")))
                .last();
    }

    void fillField(String label, String value) {
        findField(label).fill(value);
    }

    void awaitValue(String label, String expectedValue) {
        PlaywrightAssertions.assertThat(findField(label)).hasValue(expectedValue);
    }

    void openPage(String address) {
        page.evaluate("address => { location.hash = address; }", address);
        awaitNavigation();
    }

    /** Submits {@code text} to the search form of the section. */
    void searchSection(String sectionName, String text) {
        clickLink(sectionName);
        fillField("Home", text);
        clickButton("Search");
    }

    /** Confirms the open dialog, and returns the text that it had at that moment. */
    String confirmDialog() {
        return (String)
                page.locator("dialog")
                        .evaluate(
                                "dialog => { const text = dialog.innerText; dialog.querySelector('button.primary').click(); return text; }");
    }

    List<String> downloadLines(String buttonName) throws IOException {
        return Files.readAllLines(
                page.waitForDownload(() -> clickButton(buttonName)).path());
    }

    /** Lets the next matching request reach the node, and discards its response. */
    void dropNextResponse(String urlPattern) {
        page.route(
                urlPattern,
                route -> {
                    assertThat(route.fetch().ok()).isTrue();
                    route.abort();
                },
                new Page.RouteOptions().setTimes(1));
    }

    /** Applies {@code editor} to the node's responses, in place of any earlier editor of {@code urlPattern}. */
    void editResponses(String urlPattern, Consumer<ObjectNode> editor) {
        page.route(urlPattern, route -> {
            APIResponse response = route.fetch();
            try {
                ObjectNode body = Mappers.JSON.readValue(response.text(), ObjectNode.class);
                editor.accept(body);
                route.fulfill(new Route.FulfillOptions().setResponse(response).setBody(body.toString()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Waits until {@code selector} names one element, which contains each of {@code expectedTexts}. */
    void awaitText(String selector, String... expectedTexts) {
        for (String expected : expectedTexts) {
            // Unlike the overload for one string, this one keeps waiting while several elements match.
            PlaywrightAssertions.assertThat(page.locator(selector)).hasText(new Pattern[] {createPattern(expected)});
        }
    }

    /** Returns a pattern for {@code text} with any white space. JavaScript lacks the syntax of {@link Pattern#quote}. */
    private static Pattern createPattern(String text) {
        return Pattern.compile(
                text.strip().replaceAll("[.*+?^${}()|\\[\\]\\\\]", "\\\\$0").replaceAll("[\\s\\h]+", "\\\\s+"));
    }

    void awaitCount(String selector, int expectedCount) {
        PlaywrightAssertions.assertThat(page.locator(selector)).hasCount(expectedCount);
    }

    /** Checks that the element's center is inside the window, and that nothing covers it. */
    void assertUncovered(String selector) {
        assertThat(page.locator(selector).evaluate("""
                element => {
                  const { x, y, width, height } = element.getBoundingClientRect();
                  return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
                }"""))
                .as("whether selector=%s is in view", selector)
                .isEqualTo(true);
    }

    /** Saves what the window shows. */
    void saveScreenshot(String screenshotName) {
        page.screenshot(new Page.ScreenshotOptions().setPath(SCREENSHOT_DIRECTORY.resolve(screenshotName + ".png")));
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
        page.unrouteAll();
        page.context().close();
        assertThat(defects).isEmpty();
    }
}
