package io.lineal.coordinator.leader;

import io.lineal.client.JobRequest;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log has of the request of a job that an earlier release planned.
 *
 * @param records replace its submit, and fail the job unless it is planned again
 * @param scanLocations the location of each scanned table, by name
 */
record OutdatedJob(
    List<LogRecord> records,
    Map<String, String> scanLocations,
    Map<String, String> settings,
    List<String> jarUris,
    long submitTimeMicros) {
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
    List<JobRequest> candidates = new ArrayList<>();
    for (String warehouse : warehouses) {
      Map<String, String> outside = new HashMap<>(locations);
      outside
          .entrySet()
          .removeIf(
              table ->
                  warehouse != null
                      && warehouse.equals(findWarehouse(table.getKey(), table.getValue())));
      for (Map<String, String> tables : List.of(outside, scanLocations, Map.<String, String>of())) {
        // A script's SET statements also end up in its plan's settings.
        for (Map<String, String> given : List.of(settings, Map.<String, String>of())) {
          for (String named : Arrays.asList(warehouse, null)) {
            candidates.add(
                new JobRequest(
                    job.plan().sql(),
                    tables,
                    named,
                    given,
                    Map.of(),
                    jarUris,
                    job.submissionKey()));
          }
        }
      }
    }
    String digest = JobAttachment.decodeText(job.attachment()).requestDigest();
    return candidates.stream()
        .filter(request -> JobAttachment.digestRequest(request).equals(digest))
        .findFirst();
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
