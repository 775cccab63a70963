package io.lineal.coordinator.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermittedDirectoriesTest {
  @ParameterizedTest
  @CsvSource({
    "t/metadata/JOB/_transaction-0/record.json, false",
    "external/JOB/_transaction-12/record.json, false",
    "external/JOB/_transaction-0, false",
    "external/JOB/0.parquet, true",
    "external/_transaction-0/0.csv, true"
  })
  void transactionRecordsAreExcludedInAnyDirectory(String path, boolean isPermitted) {
    String uri = "s3://lake/" + path.replace("JOB", "lineal-20270110-152544458-01aba316e3");

    assertThat(new PermittedDirectories(Stream.of("s3://lake")).containsUri(uri))
        .isEqualTo(isPermitted);
  }
}
