package io.lineal.coordinator.log;

import com.google.common.collect.Maps;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log has of the request of a job that an earlier release planned.
 *
 * @param records replace its submit, and fail the job unless it is planned again
 * @param scanLocations the location of each scanned table, by name
 */
public record OutdatedJob(
    List<LogRecord> records,
    Map<String, String> scanLocations,
    Map<String, String> settings,
    List<String> jarUris,
    long submitTimeMicros) {
  /** How a request can have written a location of which the plan has the normalized URI. */
  private static final List<UnaryOperator<String>> SPELLINGS =
      List.of(
          uri -> uri,
          uri -> uri + "/",
          uri -> Uris.formatHadoopLocation(uri),
          uri -> Uris.formatHadoopLocation(uri) + "/",
          uri -> Uris.isLocal(uri) ? Uris.formatHadoopLocation(uri) : uri);

  JobSubmission getOutline() {
    return ((LogRecord.JobSubmitted) records.getFirst()).submission();
  }

  /**
   * Returns the request that has the logged digest. The log lacks parameters, table options and
   * unused tables, so a request with those is not found, and no other is run in its place.
   */
  Optional<JobRequest> findRequest() {
    JobSubmission job = getOutline();
    Map<String, String> locations = new HashMap<>(scanLocations);
    Set<@Nullable String> warehouses = new HashSet<>();
    warehouses.add(null);
    for (TableTarget target : listTargets(job.plan())) {
      locations.put(target.name(), target.location());
      warehouses.add(target.warehouse());
    }
    locations.forEach((name, location) -> warehouses.add(findWarehouse(name, location)));
    Set<Map<String, String>> tableChoices = new HashSet<>(List.of(Map.of(), scanLocations));
    for (String warehouse : warehouses) {
      tableChoices.add(
          Maps.filterEntries(
              locations,
              table ->
                  warehouse == null
                      || !warehouse.equals(findWarehouse(table.getKey(), table.getValue()))));
    }
    List<@Nullable String> warehouseSpellings = new ArrayList<>();
    for (String warehouse : warehouses) {
      SPELLINGS.forEach(
          spelling -> warehouseSpellings.add(warehouse == null ? null : spelling.apply(warehouse)));
    }
    List<JobRequest> candidates = new ArrayList<>();
    for (Map<String, String> tables : listSpellings(tableChoices)) {
      // A script's SET statements also end up in its plan's settings.
      for (Map<String, String> given : List.of(settings, Map.<String, String>of())) {
        for (String warehouse : new HashSet<>(warehouseSpellings)) {
          candidates.add(
              new JobRequest(
                  job.plan().sql(),
                  tables,
                  warehouse,
                  given,
                  Map.of(),
                  jarUris,
                  job.submissionKey()));
        }
      }
    }
    String digest = JobAttachment.decodeText(job.attachment()).requestDigest();
    return candidates.stream()
        .filter(request -> JobAttachment.digestRequest(request).equals(digest))
        .findFirst();
  }

  /** The plan has a table's name as the SQL spells it, which need not be as it was defined. */
  private static Set<Map<String, String>> listSpellings(Set<Map<String, String>> tableChoices) {
    Set<Map<String, String>> spellings = new HashSet<>();
    for (Map<String, String> tables : tableChoices) {
      for (UnaryOperator<String> spelling : SPELLINGS) {
        Map<String, String> spelled = Maps.transformValues(tables, spelling::apply);
        Map<String, String> lowerCase = new HashMap<>();
        spelled.forEach((name, location) -> lowerCase.put(name.toLowerCase(Locale.ROOT), location));
        spellings.addAll(List.of(spelled, lowerCase));
      }
    }
    return spellings;
  }

  static List<TableTarget> listTargets(JobPlan plan) {
    return plan.stages().stream()
        .flatMap(
            stage ->
                stage.output() instanceof StageOutput.TableWrite(TableTarget target)
                    ? Stream.of(target)
                    : Stream.empty())
        .toList();
  }

  private static @Nullable String findWarehouse(String tableName, String location) {
    String suffix = "/" + tableName.replace('.', '/');
    int start = location.length() - suffix.length();
    return location.regionMatches(true, start, suffix, 0, suffix.length())
        ? location.substring(0, start)
        : null;
  }
}
