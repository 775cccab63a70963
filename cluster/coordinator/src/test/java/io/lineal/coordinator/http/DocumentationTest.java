package io.lineal.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ApiError;
import io.lineal.client.ClusterStatus;
import io.lineal.client.ErrorPosition;
import io.lineal.client.JobMetadata;
import io.lineal.client.JobPage;
import io.lineal.client.JobProgress;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.Pool;
import io.lineal.client.Quantiles;
import io.lineal.client.Readiness;
import io.lineal.client.StageStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.metrics.ClusterGauges;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Origin;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.StoreMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps the OpenAPI file and the operations manual in step with the code. */
class DocumentationTest {
  @Test
  void openApiFileDescribesEveryRoute() throws IOException {
    ApiBackend backend =
        (ApiBackend)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ApiBackend.class}, (_, _, _) -> null);
    List<Route> routes =
        new ApiRoutes(backend, null, CoordinatorClock.SYSTEM)
            .createRoutes().stream()
                .filter(route -> !route.pathTemplate().matches("/|/ui/.*|.*openapi.yaml"))
                .toList();
    for (Route route : routes) {
      assertThat(readBlock("  " + route.pathTemplate()))
          .contains("    " + route.method().toLowerCase(Locale.ROOT) + ":");
    }
    assertThat(readBlock("paths"))
        .filteredOn(line -> line.contains("operationId"))
        .hasSameSizeAs(routes);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        JobRequest.class,
        JobStatus.class,
        JobStatus.Output.class,
        StageStatus.class,
        JobMetadata.class,
        Pool.class,
        ErrorPosition.class,
        JobProgress.class,
        JobProgress.RunningBatch.class,
        Quantiles.class,
        Origin.class,
        SourcePosition.class,
        TimelineEvent.class,
        Field.class,
        DataType.class,
        JobSummary.class,
        JobPage.class,
        StageStatus.RepeatedWork.class,
        ClusterStatus.LostWorker.class,
        ClusterStatus.RunningStage.class,
        ClusterStatus.WorkerResources.class,
        ClusterStatus.class,
        ClusterStatus.CoordinatorStatus.class,
        ClusterStatus.WorkerStatus.class,
        Readiness.class,
        ApiError.class
      })
  void openApiSchemaHasExactlyTheFieldsOfItsRecord(Class<?> type) throws IOException {
    List<String> documentedNames =
        readBlock("    " + type.getSimpleName()).stream()
            .filter(line -> line.matches(" {8}\\w.*"))
            .map(line -> line.substring(8, line.indexOf(':')))
            .toList();
    assertThat(documentedNames)
        .containsExactlyElementsOf(
            Stream.of(type.getRecordComponents())
                .map(RecordComponent::getName)
                .map(name -> name.replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
                .toList());
  }

  @Test
  void manualListsEveryErrorCodeAndMetric() throws IOException {
    Path directory = Path.of(System.getProperty("lineal.home"), "docs/reference");
    String errorPage = Files.readString(directory.resolve("errors.md"));
    for (ErrorCode code : ErrorCode.values()) {
      assertThat(errorPage.contains("| `" + code + "` |"))
          .as("docs/reference/errors.md lists " + code)
          .isTrue();
    }
    String manual = Files.readString(directory.resolve("operations.md"));
    String metrics =
        new CoordinatorMetrics()
            .formatMetrics(new ClusterGauges(0, List.of(), List.of()), new StoreMetrics());
    assertThat(
            Pattern.compile("# TYPE lineal_(\\w+)")
                .matcher(metrics)
                .results()
                .map(match -> match.group(1)))
        .isNotEmpty()
        .allMatch(name -> manual.contains("`" + name));
    for (String name : List.of("alerts.yaml", "keda.yaml", "autoscale.sh")) {
      String example = Files.readString(Path.of(System.getProperty("lineal.home"), "deploy", name));
      assertThat(Pattern.compile("lineal_\\w+").matcher(example).results().map(MatchResult::group))
          .isNotEmpty()
          .allMatch(
              metric ->
                  metrics.contains("\n" + metric + " ")
                      || metrics.contains("TYPE " + metric + " "));
    }
  }

  /** Returns the lines that are nested below the last occurrence of an indented YAML key. */
  private static List<String> readBlock(String indentedKey) throws IOException {
    try (InputStream file = ApiRoutes.class.getResourceAsStream("static/openapi.yaml")) {
      List<String> lines = new String(file.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      int keyIndex = lines.lastIndexOf(indentedKey + ":");
      assertThat(keyIndex).as("index of " + indentedKey).isNotNegative();
      String childIndent =
          " ".repeat(indentedKey.length() - indentedKey.stripLeading().length() + 1);
      return lines.stream()
          .skip(keyIndex + 1)
          .takeWhile(line -> line.startsWith(childIndent))
          .toList();
    }
  }
}
