package io.lineal.testing.ui;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Forwards new TCP connections to the last coordinator whose {@code /ready} has succeeded. Like a
 * Kubernetes service, it leaves the established ones where they are.
 */
final class LoadBalancer implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile URI target;

  LoadBalancer(String leaderUrl, List<String> coordinatorUrls) throws IOException {
    target = URI.create(leaderUrl);
    coordinatorUrls.forEach(url -> startTask(() -> checkReadiness(URI.create(url))));
    startTask(
        () -> {
          while (true) {
            Socket client = listener.accept();
            startTask(() -> forwardConnection(client));
          }
        });
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    listener.close();
  }

  private interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private void startTask(Task task) {
    threads.execute(
        () -> {
          try {
            task.runTask();
          } catch (IOException | InterruptedException _) {
            // A connection or the load balancer has closed.
          }
        });
  }

  private void checkReadiness(URI url) throws InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(url.resolve("/ready")).timeout(Duration.ofSeconds(1)).build();
      while (true) {
        try {
          if (http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200) {
            target = url;
          }
        } catch (IOException _) {
          // The coordinator is not ready.
        }
        Thread.sleep(250);
      }
    }
  }

  private void forwardConnection(Socket client) throws IOException {
    URI url = target;
    try (client;
        Socket server = new Socket(url.getHost(), url.getPort())) {
      startTask(
          () -> {
            try (client) {
              server.getInputStream().transferTo(client.getOutputStream());
            }
          });
      client.getInputStream().transferTo(server.getOutputStream());
    }
  }
}
