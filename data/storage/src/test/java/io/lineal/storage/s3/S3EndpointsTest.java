package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;

class S3EndpointsTest {
  @Test
  void emptyVariableDoesNotHideTheNextOne() {
    S3Endpoints endpoints =
        new S3Endpoints(
            Map.of("AWS_ENDPOINT_URL_S3", "", "AWS_ENDPOINT_URL", "http://127.0.0.1:9000"));

    assertThat(endpoints.getEndpoints("bucket"))
        .containsExactly(URI.create("http://127.0.0.1:9000"));
  }
}
