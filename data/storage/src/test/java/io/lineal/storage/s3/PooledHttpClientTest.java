package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class PooledHttpClientTest {
  @Test
  void connectsAgainAfterAnError() throws IOException {
    InternalError error = new InternalError("The content is unreadable");
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        PooledHttpClient client = new PooledHttpClient(Duration.ofSeconds(30))) {
      HttpExecuteRequest request =
          HttpExecuteRequest.builder()
              .request(
                  SdkHttpRequest.builder()
                      .method(SdkHttpMethod.PUT)
                      .uri("http://127.0.0.1:" + server.getLocalPort() + "/key")
                      .build())
              .contentStreamProvider(
                  () -> {
                    throw error;
                  })
              .build();

      assertThatThrownBy(client.prepareRequest(request)::call).isSameAs(error);
      // The content is read only once a connection is open.
      assertThatThrownBy(client.prepareRequest(request)::call).isSameAs(error);
    }
  }
}
