package io.lineal.testing.ui;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Serialization;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Headless Chromium, driven through chromedriver's W3C WebDriver endpoints. */
final class Browser implements AutoCloseable {
  static final String ENTER_KEY = "\uE007";
  static final String ESCAPE_KEY = "\uE00C";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int WIDTH = 1280;

  /** No host name resolves, so the page can use no external asset. */
  private static final List<String> ARGUMENTS =
      List.of(
          "--headless=new",
          "--no-sandbox",
          "--disable-gpu",
          "--disable-dev-shm-usage",
          "--hide-scrollbars",
          "--disable-background-networking",
          "--disable-component-update",
          "--no-proxy-server",
          "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String baseUrl;

  Browser() throws IOException, InterruptedException {
    // With --port=0, the driver exits if the port that it gets for IPv6 is taken for IPv4.
    int port;
    try (ServerSocket probe = new ServerSocket(0)) {
      port = probe.getLocalPort();
    }
    driver =
        new ProcessBuilder("chromedriver", "--port=" + port)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> output = new ArrayList<>();
    boolean hasStarted =
        driver
            .inputReader()
            .lines()
            .peek(output::add)
            .anyMatch(line -> line.contains("started successfully"));
    assertThat(hasStarted).as("chromedriver has started; its output is %s", output).isTrue();
    baseUrl = "http://127.0.0.1:" + port + "/session";
    Map<String, Object> capabilities =
        Map.of(
            "goog:chromeOptions",
            Map.of("args", ARGUMENTS),
            "goog:loggingPrefs",
            Map.of("browser", "SEVERE"));
    baseUrl +=
        "/"
            + sendCommand("", Map.of("capabilities", Map.of("alwaysMatch", capabilities)))
                .get("sessionId")
                .asText();
    resizeWindow(900);
  }

  void openUrl(String url) throws IOException, InterruptedException {
    sendCommand("/url", Map.of("url", url));
  }

  JsonNode executeScript(String script, Object... arguments)
      throws IOException, InterruptedException {
    return sendCommand("/execute/sync", Map.of("script", script, "args", List.of(arguments)));
  }

  /** Returns the text of each element that matches a CSS selector. */
  List<String> readTexts(String selector) throws IOException, InterruptedException {
    return executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)",
            selector)
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  /** Waits until a JavaScript expression is true. */
  void waitUntil(String expression, Object... arguments) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!executeScript("return Boolean(" + expression + ")", arguments).asBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "'%s' of %s is false in %s"
                .formatted(expression, List.of(arguments), readTexts("body")));
      }
      Thread.sleep(50);
    }
  }

  /** Clicks with the mouse, so the element must be visible and stay in the document. */
  void clickElement(String selector) throws IOException, InterruptedException {
    sendCommand(findElement(selector) + "/click", Map.of());
  }

  void typeText(String selector, String text) throws IOException, InterruptedException {
    sendCommand(findElement(selector) + "/value", Map.of("text", text));
  }

  private String findElement(String selector) throws IOException, InterruptedException {
    return "/element/"
        + sendCommand("/element", Map.of("using", "css selector", "value", selector))
            .elements()
            .next()
            .asText();
  }

  /** Opens a tab with an empty session storage, and returns its handle. */
  String openTab(String url) throws IOException, InterruptedException {
    String handle = sendCommand("/window/new", Map.of("type", "window")).get("handle").asText();
    selectTab(handle);
    resizeWindow(900);
    openUrl(url);
    return handle;
  }

  void selectTab(String handle) throws IOException, InterruptedException {
    sendCommand("/window", Map.of("handle", handle));
  }

  /** Closes the current tab, and selects one of the others. */
  void closeTab() throws IOException, InterruptedException {
    selectTab(sendRequest("DELETE", "/window", "").get(0).asText());
  }

  void waitForText(String selector, String expectedText) throws IOException, InterruptedException {
    waitUntil(
        "[...document.querySelectorAll(arguments[0])].some(node => node.textContent.includes(arguments[1]))",
        selector,
        expectedText);
  }

  /** Returns the script errors, policy violations and failed requests since the last call. */
  List<String> takeErrors() throws IOException, InterruptedException {
    return sendCommand("/se/log", Map.of("type", "browser"))
        .valueStream()
        .map(entry -> entry.get("message").asText())
        .toList();
  }

  /** Saves the whole page as {@code testing/system/target/screenshots/NAME.png}. */
  void saveScreenshot(String name) throws IOException, InterruptedException {
    resizeWindow(
        executeScript("return document.body.scrollHeight + outerHeight - innerHeight").asInt());
    Path directory =
        Files.createDirectories(LinealCommand.HOME.resolve("testing/system/target/screenshots"));
    Files.write(
        directory.resolve(name + ".png"), sendRequest("GET", "/screenshot", "").binaryValue());
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (http) {
      sendRequest("DELETE", "", "");
    } finally {
      driver.destroy();
    }
  }

  /**
   * Returns whether the page is wider than a phone's screen. Headless Chromium has no such window.
   */
  boolean overflowsPhone() throws IOException, InterruptedException {
    return executeScript(
            "const { body } = document; body.style.width = '360px'; const width = body.scrollWidth; body.style.width = ''; return width > 360")
        .asBoolean();
  }

  private void resizeWindow(int height) throws IOException, InterruptedException {
    sendCommand("/window/rect", Map.of("width", WIDTH, "height", height));
  }

  private JsonNode sendCommand(String path, Object parameters)
      throws IOException, InterruptedException {
    return sendRequest("POST", path, Serialization.JSON.writeValueAsString(parameters));
  }

  private JsonNode sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(baseUrl + path))
                .timeout(TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Serialization.JSON.readTree(response.body()).get("value");
  }
}
