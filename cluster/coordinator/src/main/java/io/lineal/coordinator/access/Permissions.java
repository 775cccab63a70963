package io.lineal.coordinator.access;

import io.lineal.client.JobMetadata;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.SubmissionKeys;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.stage.PythonUsage;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.location.Globs;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every decision about what a caller may do. Unless it is an admin, whatever is not permitted here
 * fails with ACCESS_DENIED. See journal/named-tokens.md.
 */
public record Permissions(Caller caller, @Nullable String defaultWarehouse) {
  private static final String KEY_PREFIX = "token:";

  /** The properties of tables, views and namespaces by which an engine or catalog places files. */
  private static final List<String> LOCATION_PROPERTIES =
      List.of(
          "location",
          "write.data.path",
          "write.metadata.path",
          "write.folder-storage.path",
          "write.object-storage.path");

  /** Returns a request with the token's settings. Call it before any location is accessed. */
  public JobRequest admitRequest(JobRequest request) {
    if (!request.jars().isEmpty()) {
      checkAdmin("run code from jars");
    }
    String warehouse = request.warehouse();
    if (warehouse != null && !isAdmin()) {
      String normalized = TableDefinitions.normalizeWarehouse(warehouse);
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
        (SubmissionKeys.isSessionKey(key) || (key != null && key.startsWith(KEY_PREFIX)))
            ? !isAdmin()
            : caller.role() == Role.READ && SubmissionKeys.findUserKey(key) != null;
    return isScoped ? request.withSubmissionKey(KEY_PREFIX + caller.name() + "/" + key) : request;
  }

  /** Checks a table in the form PATH[?options] before it is listed, also one that a view names. */
  public void checkDefinition(String definition, CacheState caches) {
    if (isAdmin()
        || caches.entries().values().stream()
            .anyMatch(entry -> entry.location().equals(definition))) {
      return;
    }
    TableDefinition parsed = TableDefinition.parseDefinition(definition);
    if (CatalogRegistry.isCatalogUrl(parsed.path())) {
      throw createDenial("name a table by the URL of a catalog");
    }
    // A glob only selects among the entries below its literal prefix.
    for (String pattern : parsed.getUris()) {
      checkBelowLocations(pattern, Globs::escapeText);
      checkRealLocation(findLiteralPrefix(pattern), getDirectories(Stream.empty()));
    }
  }

  /** Checks a directory before it is listed, such as an export's. */
  public void checkLocation(String uri) {
    if (!isAdmin()) {
      checkBelowLocations(uri, UnaryOperator.identity());
      checkRealLocation(uri, getDirectories(Stream.empty()));
    }
  }

  /** Returns the check of the tables and files to which one request's names lead, or null. */
  public @Nullable Consumer<String> createEntryCheck(CacheState caches) {
    if (isAdmin()) {
      return null;
    }
    PermittedDirectories directories = getDirectories(streamCacheLocations(caches));
    return uri -> checkRealLocation(uri, directories);
  }

  /**
   * A job reads nothing but the files of its scans, and changes nothing but the outputs of its
   * stages and its catalog update.
   *
   * @param catalogLocations the directories that catalog services have given to the job's tables
   */
  public void checkPlan(JobPlan plan, CacheState caches, List<String> catalogLocations) {
    if (isAdmin()) {
      return;
    }
    if (PythonUsage.callsPython(plan)) {
      throw createDenial("run Python functions");
    }
    if (plan.catalogUpdate() != null) {
      checkUpdate(plan.catalogUpdate());
    }
    for (StagePlan stage : plan.stages()) {
      switch (stage.output()) {
        case StageOutput.Shuffle _, StageOutput.Result _, StageOutput.Discard _ -> {}
        case StageOutput.TableWrite(TableTarget target) -> checkTarget(target, caches);
      }
    }
    PermittedDirectories directories =
        getDirectories(Stream.concat(streamCacheLocations(caches), catalogLocations.stream()));
    PlanScans.listScans(plan).stream()
        .map(TableScan::getFileList)
        .flatMap(Permissions::streamUris)
        .forEach(uri -> checkRealLocation(uri, directories));
  }

  /** {@code action} is a verb, such as "cancel", whose object is the job. */
  public void checkOwner(JobStatus job, String action) {
    if (!ownsJob(job.metadata())) {
      throw createDenial("%s job %s, which it has not submitted".formatted(action, job.jobId()));
    }
  }

  /** Returns whether the caller may see the job's literals, parameters, messages and result. */
  public boolean ownsJob(JobMetadata job) {
    return isAdmin() || (caller.name() != null && caller.name().equals(job.submitter()));
  }

  public boolean isAdmin() {
    return caller.role() == Role.ADMIN;
  }

  private static Stream<String> streamUris(FileList files) {
    Stream<DeleteFile> deletes =
        Stream.concat(
            files.deleteGroups().values().stream().flatMap(group -> group.files().stream()),
            (files.hasDeletes() ? files.streamFiles() : Stream.<InputFile>empty())
                .flatMap(file -> Stream.ofNullable(file.deletes()))
                .flatMap(fileDeletes -> fileDeletes.positionFiles().stream()));
    return Stream.concat(files.streamFiles().map(InputFile::uri), deletes.map(DeleteFile::uri));
  }

  /** The table's own location comes from a warehouse or a definition that has been checked. */
  private void checkTarget(TableTarget target, CacheState caches) {
    if (caller.role() == Role.READ && !isCacheTarget(target, caches)) {
      throw createDenial("write " + target.name());
    }
    PermittedDirectories directories =
        getDirectories(Stream.of(Uris.normalizeUri(target.location())));
    checkRealLocation(Uris.normalizeUri(target.dataLocation()), directories);
    checkProperties(target.layout().newProperties(), directories);
    if (target.change() != null) {
      checkProperties(target.change().properties().updates(), directories);
    }
  }

  private void checkUpdate(CatalogUpdate update) {
    if (caller.role() == Role.READ) {
      throw createDenial("change or maintain a table, view, namespace or directory");
    }
    PermittedDirectories directories = getDirectories(Stream.empty());
    String warehouse = update.warehouse();
    Consumer<List<String>> nameCheck =
        levels -> {
          if (warehouse != null && !CatalogRegistry.isCatalogUrl(warehouse)) {
            checkRealLocation(Uris.resolveUri(warehouse, String.join("/", levels)), directories);
          }
        };
    for (CatalogChange change : update.changes()) {
      switch (change) {
        case CatalogChange.CreateNamespace creation -> {
          nameCheck.accept(creation.levels());
          checkProperties(creation.properties(), directories);
        }
        case CatalogChange.UpdateNamespace alteration -> {
          nameCheck.accept(alteration.levels());
          checkProperties(alteration.properties().updates(), directories);
        }
        case CatalogChange.SetView view -> {
          nameCheck.accept(view.identifier());
          checkProperties(view.definition().properties(), directories);
        }
        case CatalogChange.DropNamespace drop -> nameCheck.accept(drop.levels());
        case CatalogChange.DropView drop -> nameCheck.accept(drop.identifier());
        case CatalogChange.RenameTable rename -> nameCheck.accept(rename.destination());
        // The table was checked when the job pinned it.
        case CatalogChange.RemoveTable _ -> {}
      }
    }
  }

  /** A later job, also an admin's, writes where these say. */
  private void checkProperties(Map<String, String> properties, PermittedDirectories directories) {
    LOCATION_PROPERTIES.stream()
        .flatMap(name -> Stream.ofNullable(properties.get(name)))
        .forEach(location -> checkRealLocation(Uris.normalizeUri(location), directories));
  }

  private void checkRealLocation(String uri, PermittedDirectories directories) {
    if (!directories.containsUri(uri)) {
      throw createDenial(
          "use %s, which is or links to a location outside the warehouse and its paths, or holds the state of jobs. An admin can add a directory to the token's paths"
              .formatted(uri));
    }
  }

  private PermittedDirectories getDirectories(Stream<String> addedLocations) {
    return new PermittedDirectories(Stream.concat(streamLocations(), addedLocations));
  }

  private static String findLiteralPrefix(String pattern) {
    return Globs.unescapeText(
        Stream.of(pattern.split("/", -1))
            .takeWhile(segment -> !Globs.hasWildcard(segment))
            .collect(Collectors.joining("/")));
  }

  private static Stream<String> streamCacheLocations(CacheState caches) {
    return caches.entries().values().stream().map(Permissions::getCacheLocation);
  }

  private static String getCacheLocation(CacheState.Entry entry) {
    return Globs.unescapeText(TableDefinition.parseDefinition(entry.location()).path());
  }

  /** A session's caches are tables that only the server names. */
  private static boolean isCacheTarget(TableTarget target, CacheState caches) {
    CacheState.Entry entry =
        caches.targetKey() == null ? null : caches.entries().get(caches.targetKey());
    return entry != null
        && TableLocations.isSameDirectory(target.location(), getCacheLocation(entry));
  }

  private void checkBelowLocations(String uri, UnaryOperator<String> encoder) {
    String directory = uri + "/";
    if (Globs.unescapeText(directory).contains("/../")
        || directory.contains("/../")
        || streamLocations()
            .filter(location -> !CatalogRegistry.isCatalogUrl(location))
            .noneMatch(location -> directory.startsWith(encoder.apply(location) + "/"))) {
      throw createDenial("use %s, which is outside the warehouse and its paths".formatted(uri));
    }
  }

  private Stream<String> streamLocations() {
    return Stream.concat(Stream.ofNullable(defaultWarehouse), caller.locations().stream());
  }

  public void checkAdmin(String action) {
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
