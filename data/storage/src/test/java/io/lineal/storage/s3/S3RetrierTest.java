package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.StoreMetrics;
import java.io.EOFException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.S3Exception;

class S3RetrierTest {
  @ParameterizedTest
  @ValueSource(strings = {"ThrottlingException", "KMS.ThrottlingException"})
  void throttlingWithStatus400IsRetried(String errorCode) {
    AtomicInteger requestCount = new AtomicInteger();

    String result =
        new S3Retrier(new S3Endpoints(Map.of()), new StoreMetrics(), Duration.ofMinutes(1), false)
            .runRequest(
                StoreMetrics.Operation.READ,
                new S3Location("bucket", "key"),
                () -> {
                  if (requestCount.incrementAndGet() == 1) {
                    throw S3Exception.builder()
                        .statusCode(400)
                        .awsErrorDetails(AwsErrorDetails.builder().errorCode(errorCode).build())
                        .build();
                  }
                  return "content";
                });

    assertThat(result).isEqualTo("content");
  }

  @Test
  void failureWithoutAMessageIsNamedByItsClass() {
    S3Retrier retrier =
        new S3Retrier(new S3Endpoints(Map.of()), new StoreMetrics(), Duration.ZERO, false);

    assertThatThrownBy(
            () ->
                retrier.runRequest(
                    StoreMetrics.Operation.READ,
                    new S3Location("bucket", "key"),
                    () -> {
                      throw new EOFException();
                    }))
        .hasMessageContaining("EOFException");
  }
}
