package io.lineal.connect.execution;

import io.lineal.client.JobStatus;
import io.lineal.connect.arrow.ArrowReader;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.connect.session.QueryScope;
import io.lineal.connect.translation.PlanTranslator;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import io.lineal.planner.session.SessionState;
import java.util.List;
import java.util.Locale;
import org.apache.spark.connect.proto.CachedRemoteRelation;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.SqlCommand;
import org.apache.spark.connect.proto.StorageLevel;
import org.jspecify.annotations.Nullable;

/** Runs the plan of an operation: as a job, as a change of the session, or from the catalog. */
record PlanExecutor(Operation operation, Responses responses, PlanTranslator translator) {
  /** More is read from files, because boxed rows are many times larger. */
  private static final int MAX_LOCAL_BYTES = 256 << 10;

  private static final String QUERY_NAME = "(query)";

  sealed interface Outcome {}

  private record Checkpoint(CachedRemoteRelation relation) implements Outcome {}

  private record Job(JobStatus status, List<ObservedMetrics> metrics) implements Outcome {}

  private record Rows(ArrowRows rows) implements Outcome {}

  /** As in Spark, {@code spark.sql} only checks a query, which then runs for each action. */
  private record LazyQuery(Relation relation) implements Outcome {}

  void executePlan(Plan plan, SharedStarts<Outcome> starts) {
    if (plan.getCommand().hasRemoveCachedRemoteRelationCommand()) {
      new Caching(operation)
          .releaseCheckpoint(
              plan.getCommand().getRemoveCachedRemoteRelationCommand().getRelation());
      // PySpark sends this as a unary call, which takes one response.
      responses.sendCompletion();
      return;
    }
    switch (starts.runOrJoin(operation.key, () -> startOnce(plan))) {
      case Checkpoint(CachedRemoteRelation relation) -> responses.sendCheckpoint(relation);
      case Job(JobStatus status, List<ObservedMetrics> metrics) -> {
        responses.sendMetrics(status, metrics);
        responses.sendJob(status, new Responses.Position(status.jobId(), 0));
      }
      case LazyQuery(Relation relation) -> responses.sendCommandResult(relation);
      case Rows(ArrowRows rows) when plan.hasCommand() -> responses.sendCommandResult(rows);
      case Rows(ArrowRows rows) -> responses.sendRows(rows);
    }
  }

  /** Returns the rows of a relation that needs no planning, such as the result of SHOW. */
  static @Nullable ArrowRows findLocalRows(Relation relation) {
    return relation.getLocalRelation().hasData()
            && !relation.getLocalRelation().hasSchema()
            && relation.getLocalRelation().getData().size() <= MAX_LOCAL_BYTES
        ? ArrowReader.readRows(relation.getLocalRelation().getData().toByteArray())
        : null;
  }

  static LinealException createRefusal(String subject) {
    return new LinealException(ErrorCode.SQL_UNSUPPORTED, subject + " is not supported");
  }

  /** A resent command can fail because its first copy has succeeded: its table exists by now. */
  private Outcome startOnce(Plan plan) {
    try {
      JobStatus earlierJob = operation.log.findState() == null ? null : operation.findJob();
      if (earlierJob != null) {
        return new Job(earlierJob, Operation.callResumable(operation.log::readMetrics));
      }
      Outcome outcome =
          Cancellation.runWithCheck(
              operation::checkNotInterrupted,
              () ->
                  operation.runOnOneState(
                      () ->
                          new PlanExecutor(operation, responses, new PlanTranslator(operation))
                              .startPlan(plan)));
      if (!(outcome instanceof Job)) {
        Threads.runLoggingFailure(() -> operation.log.endPreparation(List.of()));
      }
      return outcome;
    } catch (LinealException e) {
      Threads.runLoggingFailure(() -> operation.log.recordFailure(e));
      JobStatus earlierJob = plan.hasCommand() ? operation.findJob() : null;
      if (earlierJob == null) {
        throw e;
      }
      return new Job(earlierJob, Operation.callResumable(operation.log::readMetrics));
    }
  }

  private Outcome startPlan(Plan plan) {
    new CacheInvalidation(operation).handleEndedWrites();
    if (plan.hasRoot()) {
      return startQuery(plan.getRoot());
    }
    if (!plan.hasCommand()) {
      throw createRefusal("A compressed or empty plan");
    }

    Command command = plan.getCommand();

    if (command.hasCheckpointCommand()) {
      return new Checkpoint(
          new Caching(operation).createCheckpoint(command.getCheckpointCommand().getRelation()));
    }
    if (command.hasSqlCommand()) {
      return startSql(getInput(command.getSqlCommand()));
    }
    if (command.hasRegisterFunction()) {
      PythonFunction function = translator.defineFunction(command.getRegisterFunction());
      // A translated plan calls built-in functions by their names too.
      if (new CatalogRequests(operation)
          .inspectCatalog("SHOW SYSTEM FUNCTIONS")
          .rows()
          .contains(List.of(function.name().toLowerCase(Locale.ROOT)))) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "'%s' is the name of a built-in function; register another name"
                .formatted(function.name()));
      }
      operation.session.updateOnce(
          operation.getId(), record -> record.updatePython(python -> python.addFunction(function)));
      return new Rows(ArrowRows.EMPTY);
    }
    String sql = translator.translateCommand(command);
    return startCommand(sql, ScriptAnalysis.parseScript(sql));
  }

  private Outcome startQuery(Relation relation) {
    if (relation.hasCatalog()) {
      operation.closeSplits(relation.getCommon().getPlanId());
    }
    ArrowRows rows =
        relation.hasCatalog()
            ? operation.readCatalog(relation.getCatalog())
            : findLocalRows(relation);
    if (rows != null) {
      return new Rows(rows);
    }
    String sql = translator.translateRelation(relation);
    if (relation.hasSql() && !isQuery(ScriptAnalysis.parseScript(sql))) {
      throw createRefusal("A statement other than a query, as a relation,");
    }
    return startJob(sql);
  }

  private Outcome startSql(Relation input) {
    operation.closeSplits(input.getCommon().getPlanId());
    ArrowRows properties =
        PropertyStatements.tryExecute(operation.session, input.getSql().getQuery());
    if (properties != null) {
      return new Rows(properties);
    }
    String sql = translateSql(input);
    List<Statement> statements = ScriptAnalysis.parseScript(sql);
    if (statements.stream().anyMatch(statement -> statement instanceof Statement.DeclareVariable)) {
      throw createRefusal("A variable that outlasts its statement, unlike the args of spark.sql,");
    }
    if (isQuery(statements)) {
      return new LazyQuery(bindNames(input, sql));
    }
    if (statements.size() == 1 && statements.getFirst() instanceof Statement.Inspect) {
      return new Rows(new CatalogRequests(operation).inspectCatalog(sql));
    }
    // The parser divides some statements into several.
    boolean isOneStatement =
        (statements.size() == 1 && !isAssignment(statements.getFirst()))
            || (statements.size() == 2
                && statements.getFirst() instanceof Statement.CreateView
                && statements.getLast() instanceof Statement.Cache)
            || (!statements.isEmpty()
                && statements.stream().allMatch(TableStatement.class::isInstance));
    if (!isOneStatement) {
      throw new LinealException(ErrorCode.SQL_SYNTAX, "The text must be exactly one statement");
    }
    return startCommand(PlanTranslator.requireTarget(sql, statements.getFirst()), statements);
  }

  /** Checks the query {@code sql}, and returns its relation with the scope of its names. */
  private Relation bindNames(Relation input, String sql) {
    SessionState state;
    try {
      state =
          operation
              .analyzeScript(
                  "CREATE OR REPLACE TEMPORARY VIEW `%s` AS %s".formatted(QUERY_NAME, sql))
              .session();
    } catch (LinealException e) {
      // Only the client's own text has the position of the error.
      if (input.hasSql() && e.getCode().getCategory() == ErrorCode.Category.USAGE) {
        operation.analyzeScript(translator.bindArguments(input.getSql()));
      }
      throw e;
    }
    QueryScope scope = QueryScope.captureView(QUERY_NAME, state);
    String scopeId = scope == null ? "" : operation.session.storeScope(scope);
    new Caching(operation).pinCheckpoints(sql + " " + scopeId);
    return scope == null ? input : PlanTranslator.addScope(input, scopeId);
  }

  private String translateSql(Relation input) {
    try {
      return translator.translateRelation(input);
    } catch (LinealException e) {
      for (String name : operation.session.getRecord().properties().keySet()) {
        if (input.getSql().getQuery().contains("${" + name + "}")) {
          throw createRefusal(
              "The substitution of the property ${%s}, unlike the args of spark.sql,"
                  .formatted(name));
        }
      }
      throw e;
    }
  }

  /** The SET statements and views in the script of a job end with that job. */
  private Outcome startCommand(String sql, List<Statement> statements) {
    // A resent DROP VIEW no longer finds its temporary view.
    boolean isResent = operation.session.getRecord().operationIds().contains(operation.getId());
    if (!isResent && !statements.stream().allMatch(this::isSessionStatement)) {
      return startJob(sql);
    }
    operation.updateSqlState(sql);
    Caching caching = new Caching(operation);
    for (Statement statement : statements) {
      if (statement instanceof Statement.Cache cache) {
        String name = CatalogRequests.quoteName(cache.name().names);
        caching.cacheTable(name, StorageLevel.getDefaultInstance());
        if (!cache.isLazy()) {
          new CacheFiller(operation).fillCaches("TABLE " + name);
        }
      } else if (statement instanceof Statement.Uncache uncache) {
        String name = CatalogRequests.quoteName(uncache.name().names);
        if (uncache.isRefresh()) {
          new CacheInvalidation(operation).refreshRelation(name);
        } else {
          caching.removeEntry(caching.resolveName(name).key());
        }
      }
    }
    return new Rows(ArrowRows.EMPTY);
  }

  private Job startJob(String sql) {
    List<ObservedMetrics> metrics = translator.collectMetrics();
    return new Job(operation.submitJob(sql, metrics), metrics);
  }

  private boolean isSessionStatement(Statement statement) {
    return switch (statement) {
      case Statement.CreateView _,
          Statement.Use _,
          Statement.Cache _,
          Statement.Uncache _,
          Statement.Commit _ ->
          true;
      case ViewStatement.Drop _, TableStatement.Drop _ ->
          CatalogRequests.isTemporaryView(
              operation.session.getRecord(), ((Statement.Definition) statement).name().names);
      default -> false;
    };
  }

  private static boolean isAssignment(Statement statement) {
    return statement instanceof Statement.SetAudit
        || statement instanceof Statement.SetTimeZone
        || statement instanceof Statement.SetOverwriteMode;
  }

  private static boolean isQuery(List<Statement> statements) {
    return statements.size() == 1 && statements.getFirst() instanceof Statement.Query;
  }

  /** Clients before Spark 4 send the fields of the relation. */
  @SuppressWarnings("deprecation")
  private static Relation getInput(SqlCommand command) {
    return command.hasInput()
        ? command.getInput()
        : Relation.newBuilder()
            .setSql(
                SQL.newBuilder()
                    .setQuery(command.getSql())
                    .putAllArgs(command.getArgsMap())
                    .addAllPosArgs(command.getPosArgsList())
                    .putAllNamedArguments(command.getNamedArgumentsMap())
                    .addAllPosArguments(command.getPosArgumentsList()))
            .build();
  }
}
