package io.lineal.coordinator.planning;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.access.Permissions;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Volume;
import io.lineal.functions.FunctionRegistry;
import io.lineal.planner.Planner;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.parser.ScriptSettings;
import io.lineal.planner.session.ClientSession;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.stage.PlanLimits;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.rpc.Addresses;
import io.lineal.storage.HedgedStore;
import io.lineal.storage.PinnedObjects;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.location.LocationChecks;
import io.lineal.table.planning.InputVersions;
import io.lineal.table.planning.LoadedVersions;
import io.lineal.table.planning.OutputVolumes;
import io.lineal.table.planning.PinnedVersions;
import io.lineal.table.planning.SharedInputs;
import io.lineal.table.planning.WarehouseCatalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a request into a plan, which pins its inputs. */
public final class JobPlanner {
  /** Allows the planner's 400 nested calls, and stays below the decoder's limit of 1,000. */
  private static final int MAX_ENCODED_DEPTH = 840;

  /** The state of a request outside a session. A request's own settings replace a session's. */
  public static final SessionState NO_SESSION = new SessionState(Settings.DEFAULT);

  private final Store store;
  private final @Nullable String defaultWarehouse;
  private final boolean hasRemoteWorkers;
  private final Permissions permissions;
  private final @Nullable ChangeContext submitContext;
  private final @Nullable SharedInputs sharedInputs;

  /** The namespaces that the earlier plannings of one submit have created. */
  private final List<CatalogChange.CreateNamespace> earlyCreations = new CopyOnWriteArrayList<>();

  private volatile @Nullable Supplier<LoggedRequest> lastRequest;

  public JobPlanner(Store store, @Nullable String defaultWarehouse, boolean hasRemoteWorkers) {
    this.submitContext = null;
    this.sharedInputs = null;
    this.hasRemoteWorkers = hasRemoteWorkers;
    this.store = new HedgedStore(store);
    this.defaultWarehouse = defaultWarehouse;
    this.permissions = new Permissions(Caller.LOCAL, defaultWarehouse);
  }

  private JobPlanner(
      JobPlanner planner,
      Permissions permissions,
      @Nullable ChangeContext submitContext,
      @Nullable SharedInputs sharedInputs) {
    this.sharedInputs = sharedInputs;
    this.submitContext = submitContext;
    this.hasRemoteWorkers = planner.hasRemoteWorkers;
    this.store = planner.store;
    this.defaultWarehouse = planner.defaultWarehouse;
    this.permissions = permissions;
  }

  /** Returns a planner that checks each location in a script, and each plan. */
  public JobPlanner restrictTo(Permissions newPermissions) {
    return new JobPlanner(this, newPermissions, submitContext, sharedInputs);
  }

  /** Returns the planner for all calls of {@link #planJob} that one submit makes. */
  public JobPlanner startSubmit() {
    return new JobPlanner(this, permissions, submitContext, sharedInputs);
  }

  public JobPlanner shareInputs(SharedInputs inputs) {
    return new JobPlanner(this, permissions, submitContext, inputs);
  }

  /** A job outside an action gets new ones. */
  public SharedInputs getSharedInputs() {
    return Objects.requireNonNullElseGet(sharedInputs, () -> new SharedInputs(null));
  }

  public @Nullable String getCallerName() {
    return permissions.caller().name();
  }

  public static JobPlanner createForCoordinator(CoordinatorConfig config, Store store) {
    return new JobPlanner(
        store,
        config.defaultWarehouse(),
        !Addresses.resolveAddress(config.controlAddress()).getAddress().isLoopbackAddress());
  }

  /** Returns a planner that may create the namespaces of a submitted script's new tables. */
  public JobPlanner allowEarlyCreations(
      Store stateStore, StateLayout layout, Runnable leadershipCheck) {
    ChangeContext context =
        new ChangeContext(stateStore, layout.getCatalogRequestDirectory(), "", 0, leadershipCheck);
    return new JobPlanner(this, permissions, context, sharedInputs);
  }

  /** Explains a job without a coordinator. */
  public static String explainJob(JobRequest request, ExplainFormat format, int slotCount) {
    try (Stores store = Stores.create()) {
      return new JobPlanner(store, null, false).explainRequest(request, format, slotCount);
    }
  }

  public String explainRequest(JobRequest request, ExplainFormat format, int slotCount) {
    JobPlan plan =
        previewPlan(request, NO_SESSION, slotCount, CoordinatorClock.SYSTEM.readInstant());
    return format == ExplainFormat.JSON ? Explainer.formatJson(plan) : Explainer.formatText(plan);
  }

  /** Returns the plan that a submit at {@code submitTime} would get, and changes nothing. */
  public JobPlan previewPlan(
      JobRequest request, SessionState session, int slotCount, Instant submitTime) {
    return planRequest(
        request,
        session,
        request.jars(),
        slotCount,
        submitTime,
        false,
        LoadedVersions.NONE,
        _ -> {});
  }

  /**
   * Resolves the names and types of a script, and changes nothing.
   *
   * @param isPreparation whether the action's jobs follow, and must read the versions in the keys
   *     of draw inputs, and none later than its caches
   */
  public ScriptAnalysis analyzeScript(
      JobRequest request, SessionState session, boolean isPreparation) {
    PlanningContext context =
        createContext(request, request.jars(), 1, CoordinatorClock.SYSTEM.readInstant());
    PlanningRun run = new PlanningRun(PlanningRun.MAX_CPU_TIME);
    return run.runPlanning(
        () -> {
          SessionState state = applySettings(request, session);
          WarehouseCatalog tables = openCatalog(request, state);
          tables.presetVersions(getSharedInputs().getVersions());
          Catalog catalog = run.exemptCatalog(tables);
          ScriptAnalysis analysis =
              useFunctions(
                  request,
                  request.jars(),
                  functions ->
                      ScriptAnalysis.analyzeScript(
                          request.sql(), state, catalog, functions, context));
          if (isPreparation
              && (analysis.cacheUsage().missing() != null || state.caches().hasDrawInput())) {
            getSharedInputs().pinVersions(tables.describePinnedVersions());
          }
          return analysis;
        });
  }

  /**
   * Plans a job that will run, with the archives at {@code jarUris} in place of the request's.
   *
   * @param preset the versions to pin in place of the current ones
   * @param versionListener gets the versions of the pinned tables, also if the planning fails
   */
  public JobPlan planJob(
      JobRequest request,
      SessionState session,
      List<String> jarUris,
      int slotCount,
      Instant submitTime,
      LoadedVersions preset,
      Consumer<PinnedVersions> versionListener) {
    return planRequest(
        request, session, jarUris, slotCount, submitTime, true, preset, versionListener);
  }

  private JobPlan planRequest(
      JobRequest request,
      SessionState session,
      List<String> jarUris,
      int slotCount,
      Instant submitTime,
      boolean isSubmitted,
      LoadedVersions preset,
      Consumer<PinnedVersions> versionListener) {
    PlanningContext context = createContext(request, jarUris, slotCount, submitTime);
    PlanningRun run = new PlanningRun(PlanningRun.MAX_CPU_TIME);
    Consumer<PinnedVersions> requestRecorder =
        pinned -> {
          long timeMillis = CoordinatorClock.SYSTEM.readMillis();
          if (isSubmitted) {
            lastRequest =
                () ->
                    describeRequest(
                        request,
                        session,
                        context,
                        InputVersions.describeVersions(pinned, timeMillis));
          }
          versionListener.accept(pinned);
        };
    return run.runPlanning(
        () ->
            planOnThisThread(
                request,
                applySettings(request, session),
                context,
                run,
                isSubmitted,
                preset,
                requestRecorder));
  }

  private LoggedRequest describeRequest(
      JobRequest request, SessionState session, PlanningContext context, InputVersions versions) {
    return new LoggedRequest(
        request.tables(),
        getWarehouse(request),
        request.settings(),
        request.parameters(),
        selectSession(request, session),
        context.slotCount(),
        hasRemoteWorkers,
        context.digestKey(),
        versions);
  }

  /** Returns what {@link #planAgain} needs to repeat the last call of {@link #planJob}. */
  public LoggedRequest describeLastRequest() {
    return Objects.requireNonNull(lastRequest).get();
  }

  /**
   * Plans a running job on the inputs that it has pinned, and changes nothing.
   *
   * @param revision null to repeat the first plan
   */
  public JobPlan planAgain(
      LoggedRequest logged, JobPlan firstPlan, @Nullable RevisionRequest revision) {
    JobRequest request = logged.restoreRequest(firstPlan);
    PlanningContext context = logged.restoreContext(firstPlan, revision);
    PlanningRun run = new PlanningRun(PlanningRun.MAX_CPU_TIME);
    return run.runPlanning(
        () -> {
          SessionState session = applySettings(request, logged.session());
          WarehouseCatalog catalog = openCatalog(request, session);
          catalog.presetVersions(getSharedInputs().getVersions());
          catalog.restoreVersions(logged.versions());
          catalog.findMetastore().addEarlyCreations(listNamespaceCreations(firstPlan));
          catalog.prefetchTables(request.sql());
          return checkLoadable(
              useFunctions(
                  request,
                  context.jarUris(),
                  functions ->
                      Planner.planJob(
                          request.sql(), session, run.exemptCatalog(catalog), functions, context)));
        });
  }

  /** The job's submit, or its first commit, may already have created these. */
  private static List<CatalogChange.CreateNamespace> listNamespaceCreations(JobPlan plan) {
    CatalogUpdate update = plan.catalogUpdate();
    return update == null
        ? List.of()
        : update.changes().stream()
            .filter(CatalogChange.CreateNamespace.class::isInstance)
            .map(CatalogChange.CreateNamespace.class::cast)
            .toList();
  }

  private JobPlan planOnThisThread(
      JobRequest request,
      SessionState session,
      PlanningContext context,
      PlanningRun run,
      boolean isSubmitted,
      LoadedVersions preset,
      Consumer<PinnedVersions> versionListener)
      throws IOException {
    List<WarehouseCatalog> catalogs = new ArrayList<>(List.of(openCatalog(request, session)));
    catalogs.getFirst().presetVersions(preset);
    catalogs.getFirst().findMetastore().addEarlyCreations(earlyCreations);
    catalogs.getFirst().prefetchTables(request.sql());
    Function<FunctionRegistry, JobPlan> planning =
        functions -> {
          JobPlan plan =
              Planner.planJob(
                  request.sql(),
                  session,
                  run.exemptCatalog(catalogs.getLast()),
                  functions,
                  context);
          permissions.checkPlan(plan, session.caches(), catalogs.getLast().listCatalogLocations());
          return plan;
        };
    try {
      return checkLoadable(
          useFunctions(
              request,
              context.jarUris(),
              functions -> {
                JobPlan plan = planning.apply(functions);
                List<CatalogChange.CreateNamespace> namespaces =
                    isSubmitted && submitContext != null
                        ? catalogs
                            .getLast()
                            .findMetastore()
                            .createNamespacesEarly(identifySubmit(submitContext, request))
                        : List.of();
                if (namespaces.isEmpty()) {
                  return plan;
                }
                catalogs.add(openCatalog(request, session));
                catalogs.getLast().presetVersions(preset);
                earlyCreations.addAll(namespaces);
                catalogs.getLast().findMetastore().addEarlyCreations(earlyCreations);
                return planning.apply(functions);
              }));
    } finally {
      versionListener.accept(catalogs.getLast().describePinnedVersions());
    }
  }

  /** A client resends a submit with its key. */
  private static ChangeContext identifySubmit(ChangeContext context, JobRequest request) {
    String key = request.submissionKey();
    UUID id =
        key == null
            ? UUID.randomUUID()
            : UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
    return new ChangeContext(
        context.store(), context.requestDirectory(), id.toString(), 0, context.leadershipCheck());
  }

  private PlanningContext createContext(
      JobRequest request, List<String> jarUris, int slotCount, Instant submitTime) {
    return new PlanningContext(
        request.parameters(),
        slotCount,
        ChronoUnit.MICROS.between(Instant.EPOCH, submitTime),
        jarUris,
        hasRemoteWorkers);
  }

  private static SessionState selectSession(JobRequest request, SessionState session) {
    String clientSession = request.session();
    return clientSession == null ? session : ClientSession.decodeState(clientSession);
  }

  private static SessionState applySettings(JobRequest request, SessionState session) {
    return selectSession(request, session)
        .withSettings(
            ScriptSettings.applyTimeZone(
                request.sql(), request.parameters(), Settings.parse(request.settings())));
  }

  private WarehouseCatalog openCatalog(JobRequest request, SessionState session) {
    WarehouseCatalog catalog =
        new WarehouseCatalog(
            store,
            request.tables(),
            getWarehouse(request),
            session.settings(),
            new LocationChecks(
                definition -> permissions.checkDefinition(definition, session.caches()),
                permissions::checkLocation,
                permissions.createEntryCheck(session.caches())));
    catalog.shareListings(getSharedInputs());
    return catalog;
  }

  private <T> T useFunctions(
      JobRequest request, List<String> jarUris, Function<FunctionRegistry, T> action)
      throws IOException {
    List<Path> jars = new ArrayList<>();
    try {
      for (String uri : jarUris) {
        jars.add(Files.createTempFile("lineal-", "-" + Uris.getFileName(uri)));
        if (request.jars().contains(uri)) {
          PinnedObjects.downloadObject(store, UserJars.getJar(store, uri), jars.getLast());
        } else {
          PinnedObjects.downloadPinnedObject(store, uri, jars.getLast());
        }
      }
      try (FunctionRegistry functions = FunctionRegistry.create(jars)) {
        return action.apply(functions);
      }
    } finally {
      for (Path jar : jars) {
        Files.delete(jar);
      }
    }
  }

  /** Separate from planning, which must write nothing for a refused or explained script. */
  public JobPlan pinVolumes(JobRequest request, JobPlan plan) {
    List<TableTarget> targets =
        plan.stages().stream()
            .flatMap(
                stage ->
                    stage.output() instanceof StageOutput.TableWrite write
                        ? Stream.of(write.target())
                        : Stream.empty())
            .toList();
    Set<Volume> volumes =
        new LinkedHashSet<>(OutputVolumes.pinVolumes(store, getWarehouse(request), targets));
    CatalogUpdate update = plan.catalogUpdate();
    if (update != null && update.warehouse() != null) {
      volumes.addAll(OutputVolumes.pinWarehouse(store, update.warehouse(), update.changes()));
    }
    return plan.withVolumes(List.copyOf(volumes));
  }

  public @Nullable String getWarehouse(JobRequest request) {
    return request.warehouse() != null ? request.warehouse() : defaultWarehouse;
  }

  /** A logged plan that cannot be decoded would stop every worker and every later leader. */
  private static JobPlan checkLoadable(JobPlan plan) throws IOException {
    PlanLimits.checkSize(plan);
    if (!Serialization.fitsNestingDepth(plan, MAX_ENCODED_DEPTH)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The plan nests functions and ARRAY or STRUCT types too deeply: over %d levels when encoded. Flatten the types, or write an intermediate result to a table"
              .formatted(MAX_ENCODED_DEPTH));
    }
    return plan;
  }
}
