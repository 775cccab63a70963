package io.lineal.coordinator.access;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.SubmissionKeys;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.stage.PythonUsage;
import io.lineal.storage.Uris;
import io.lineal.table.TableDefinition;
import io.lineal.table.files.Globs;
import io.lineal.table.iceberg.TableLocations;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every decision about what a caller may do. Unless it is an admin, whatever is not permitted here
 * fails with ACCESS_DENIED. See journal/named-tokens.md.
 */
public record Permissions(Caller caller, @Nullable String defaultWarehouse) {
  /** Returns a request with the token's settings. Call it before any location is accessed. */
  public JobRequest admitRequest(JobRequest request) {
    if (!request.jars().isEmpty()) {
      checkAdmin("run code from jars");
    }
    String warehouse = request.warehouse();
    if (warehouse != null && !isAdmin()) {
      String normalized = TableDefinition.normalizeWarehouse(warehouse);
      if (streamLocations().noneMatch(normalized::equals)) {
        checkLocation(normalized);
      }
    }
    request.tables().values().forEach(definition -> checkDefinition(definition, CacheState.EMPTY));
    Map<String, String> settings = new HashMap<>(request.settings());
    settings.putAll(caller.settings());
    return request.withSettings(settings);
  }

  /** A reader must not occupy the key of a nightly job, or one of another's session. */
  public JobRequest scopeSubmissionKey(JobRequest request) {
    String key = request.submissionKey();
    boolean isScoped =
        SubmissionKeys.isSessionKey(key)
            ? !isAdmin()
            : caller.role() == Role.READ && SubmissionKeys.findUserKey(key) != null;
    return isScoped ? request.withSubmissionKey("token:" + caller.name() + "/" + key) : request;
  }

  /** Checks a table in the form PATH[?options] before it is listed, also one that a view names. */
  public void checkDefinition(String definition, CacheState caches) {
    if (isAdmin()
        || caches.entries().values().stream()
            .anyMatch(entry -> entry.location().equals(definition))) {
      return;
    }
    TableDefinition parsed = TableDefinition.parseDefinition(definition);
    if (TableDefinition.isCatalogUrl(parsed.path())) {
      throw createDenial("name a table by the URL of a catalog");
    }
    // A glob only selects among the entries below its literal prefix.
    for (String pattern : parsed.getUris()) {
      checkBelowLocations(pattern, Globs::escapeText);
    }
  }

  /** Checks a directory before it is listed, such as an export's. */
  public void checkLocation(String uri) {
    if (!isAdmin()) {
      checkBelowLocations(uri, UnaryOperator.identity());
    }
  }

  /** A job changes nothing but the outputs of its stages and its catalog update. */
  public void checkPlan(JobPlan plan, CacheState caches) {
    if (!isAdmin() && PythonUsage.callsPython(plan)) {
      throw createDenial("run Python functions");
    }
    if (caller.role() == Role.READ && plan.catalogUpdate() != null) {
      throw createDenial("change or maintain a table, view, namespace or directory");
    }
    for (StagePlan stage : plan.stages()) {
      switch (stage.output()) {
        case StageOutput.Shuffle _, StageOutput.Result _, StageOutput.Discard _ -> {}
        case StageOutput.TableWrite(TableTarget target) -> checkTarget(target, caches);
      }
    }
  }

  /** {@code action} is a verb, such as "cancel", whose object is the job. */
  public void checkOwner(JobStatus job, String action) {
    if (caller.name() == null || !caller.name().equals(job.metadata().submitter())) {
      checkAdmin("%s job %s, which it has not submitted".formatted(action, job.jobId()));
    }
  }

  public boolean isAdmin() {
    return caller.role() == Role.ADMIN;
  }

  /** The table's own location comes from a warehouse or a definition that has been checked. */
  private void checkTarget(TableTarget target, CacheState caches) {
    if (caller.role() == Role.READ && !isCacheTarget(target, caches)) {
      throw createDenial("write " + target.name());
    }
    if (JobLayout.hasExternalData(target)) {
      checkLocation(Uris.normalizeUri(target.dataLocation()));
    }
  }

  /** A session's caches are tables that only the server names. */
  private static boolean isCacheTarget(TableTarget target, CacheState caches) {
    CacheState.Entry entry =
        caches.targetKey() == null ? null : caches.entries().get(caches.targetKey());
    return entry != null
        && TableLocations.isSameDirectory(
            target.location(),
            Globs.unescapeText(TableDefinition.parseDefinition(entry.location()).path()));
  }

  private void checkBelowLocations(String uri, UnaryOperator<String> encoder) {
    String directory = uri + "/";
    if (Globs.unescapeText(directory).contains("/../")
        || directory.contains("/../")
        || streamLocations()
            .filter(location -> !TableDefinition.isCatalogUrl(location))
            .noneMatch(location -> directory.startsWith(encoder.apply(location) + "/"))) {
      throw createDenial("use %s, which is outside the warehouse and its paths".formatted(uri));
    }
  }

  private Stream<String> streamLocations() {
    return Stream.concat(Stream.ofNullable(defaultWarehouse), caller.locations().stream());
  }

  private void checkAdmin(String action) {
    if (!isAdmin()) {
      throw createDenial(action);
    }
  }

  private LinealException createDenial(String action) {
    return new LinealException(
        ErrorCode.ACCESS_DENIED,
        "Token '%s' has the role %s, and may not %s"
            .formatted(caller.name(), caller.role().name().toLowerCase(Locale.ROOT), action));
  }
}
