package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends no request. */
class S3ClientsTest {
  @ParameterizedTest
  @CsvSource({"unlisted, true", "listed, false", "amazon, true"})
  void onlyAListedServerOtherThanAmazonBypassesTheSdk(String bucket, boolean usesSdk) {
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:1",
            "LINEAL_S3_ENDPOINTS", "listed=http://127.0.0.1:2;amazon=" + S3Endpoints.AMAZON,
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "test",
            "AWS_SECRET_ACCESS_KEY", "test");

    try (S3Clients clients =
        new S3Clients(
            new S3Endpoints(environment), environment, S3Store.Timeouts.DEFAULT.socketTimeout())) {
      assertThat(clients.getObjectClient(new S3Location(bucket, "key")))
          .isInstanceOf(usesSdk ? ObjectClient.SdkAdapter.class : PathStyleClient.class);
    }
  }
}
