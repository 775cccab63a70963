package io.lineal.connect.translation;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.time.ZoneConverter;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import io.lineal.table.planning.SharedInputs;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.CollectMetrics;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Hint;
import org.apache.spark.connect.proto.Join;
import org.apache.spark.connect.proto.NAReplace;
import org.apache.spark.connect.proto.Range;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RepartitionByExpression;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.SetOperation;
import org.apache.spark.connect.proto.Unpivot;
import org.apache.spark.connect.proto.WithColumnsRenamed;
import org.jspecify.annotations.Nullable;

/** Converts the protocol's relations to steps. A plan id that occurs again is the same step. */
final class RelationTranslator {
  /** An {@code observe} call, whose metrics are the single row of the step {@code stepId}. */
  record Observation(String name, long planId, String stepId) {}

  private final StepList steps = new StepList();
  private final ExpressionTranslator expressions =
      new ExpressionTranslator(
          steps, this::readReference, function -> getPython().translateCall(function));
  private final Map<Long, Relation> referencesByPlanId = new HashMap<>();
  private final Set<Long> openReferences = new HashSet<>();
  private final List<Observation> observations = new ArrayList<>();
  private final QueryRunner runner;
  private final Set<Long> readerPlanIds = new HashSet<>();

  /** Each adds its key to a step that has none. */
  private final List<Runnable> keyAdditions = new ArrayList<>();

  private boolean isView;
  private boolean keysAllSteps;
  private @Nullable String readerKey;

  RelationTranslator(QueryRunner runner) {
    this.runner = runner;
  }

  ExpressionTranslator getExpressions() {
    return expressions;
  }

  PythonTranslator getPython() {
    return new PythonTranslator(this, runner);
  }

  List<Observation> getObservations() {
    return observations;
  }

  /** Adds the table option by which the reader that is being translated keeps its listing. */
  Map<String, String> addReaderKey(Map<String, String> tableOptions) {
    Map<String, String> options = new LinkedHashMap<>(tableOptions);
    if (readerKey != null && !"iceberg".equals(options.get("format"))) {
      options.put(SharedInputs.READER_OPTION, readerKey);
    }
    return options;
  }

  /** Returns the result of {@code inference}, which the current reader keeps with its listing. */
  List<Integer> loadIntColumns(Supplier<List<Integer>> inference) {
    return readerKey == null ? inference.get() : runner.loadIntColumns(readerKey, inference);
  }

  String qualifyTableName(String name) {
    return runner.qualifyTableName(name);
  }

  boolean isPartitioned(String quotedName) {
    return runner.isPartitioned(quotedName);
  }

  String addStep(Step step) {
    return steps.addStep(step);
  }

  String formatQuery(String stepId) {
    if (runner.hasNondeterministicFunction()) {
      addAllKeys();
    }
    return steps.formatQuery(stepId);
  }

  List<ColumnDescription> describeStep(String stepId) {
    return runner.describeQuery(formatQuery(stepId));
  }

  /** Runs a job, for a relation whose columns or text depend on the data. */
  List<List<@Nullable Object>> collectRows(Step step) {
    return collectRows(step, row -> row);
  }

  List<List<@Nullable Object>> collectRows(
      Step step, UnaryOperator<List<@Nullable Object>> rowMapper) {
    return runner.collectRows(formatQuery(addStep(step)), rowMapper);
  }

  @Nullable String getConfiguration(String key) {
    return runner.getConfiguration(key);
  }

  ZoneId getTimeZone() {
    return ZoneConverter.parseZone(
        Objects.requireNonNullElse(runner.getConfiguration("spark.sql.session.timeZone"), "UTC"));
  }

  /** Adds the steps of {@code relation}, and returns the id of the last. */
  String addRelation(Relation relation) {
    if (!relation.getCommon().hasPlanId()) {
      return addStep(createStep(relation));
    }
    long planId = relation.getCommon().getPlanId();
    String id = steps.getId(planId);
    if (steps.hasStep(id)) {
      return id;
    }
    Step step = expressions.translateInRelation(planId, () -> createStep(relation));
    if (!relation.hasSample()) {
      runner.closeSplits(planId);
    }
    Runnable keyAddition = () -> steps.putStep(id, step.addKey(CacheKeys.formatFrameKey(relation)));
    String prefix = CacheKeys.formatFramePrefix(relation);
    if (keysAllSteps
        || readerPlanIds.contains(planId)
        || runner.listCacheKeys().stream().anyMatch(key -> key.startsWith(prefix))) {
      keyAddition.run();
    } else {
      steps.putStep(id, step);
      keyAdditions.add(keyAddition);
    }
    return id;
  }

  /** A view's steps need keys, because the client can cache any of them later. */
  String addViewRelation(Relation relation) {
    isView = true;
    addAllKeys();
    return addRelation(relation);
  }

  /** Gives all earlier and later steps their keys, so that the session can store any of them. */
  void addAllKeys() {
    keysAllSteps = true;
    keyAdditions.forEach(Runnable::run);
    keyAdditions.clear();
  }

  private String readReference(long planId) {
    Relation reference = referencesByPlanId.get(planId);
    if (reference == null || !openReferences.add(planId)) {
      throw Refusals.createInvalid("A subquery refers to the missing or enclosing plan " + planId);
    }
    String id = addRelation(reference);
    openReferences.remove(planId);
    return id;
  }

  private Step createStep(Relation relation) {
    return switch (relation.getRelTypeCase()) {
      case READ -> {
        readerKey = relation.getRead().hasDataSource() ? findReaderKey(relation) : null;
        yield ReadTranslator.translateRead(relation.getRead(), this);
      }
      case LOCAL_RELATION, CACHED_LOCAL_RELATION, CHUNKED_CACHED_LOCAL_RELATION ->
          new UploadTranslator(this, runner).translateRelation(relation);
      case CACHED_REMOTE_RELATION ->
          new Step("checkpoint")
              .addStrings(
                  List.of(
                      CacheKeys.formatCheckpointKey(
                          relation.getCachedRemoteRelation().getRelationId())));
      case CATALOG -> LocalRows.createStep(runner.readCatalog(relation.getCatalog()));
      case RANGE -> translateRange(relation.getRange());
      case SQL -> new SqlTranslator(this).translateQuery(relation, List.of());
      case WITH_RELATIONS -> translateWithRelations(relation);
      case UNRESOLVED_TABLE_VALUED_FUNCTION -> {
        var function = relation.getUnresolvedTableValuedFunction();
        yield Step.createQuery(
            "SELECT * FROM %s(%s)"
                .formatted(
                    Names.quoteName(function.getFunctionName()),
                    String.join(", ", expressions.translateAll(function.getArgumentsList()))));
      }
      case PROJECT -> {
        var project = relation.getProject();
        String input =
            project.hasInput()
                ? addRelation(project.getInput())
                : addStep(LocalRows.createSingleRow());
        yield new Step("project", input)
            .addAll(expressions.translateItems(project.getExpressionsList()));
      }
      case WITH_COLUMNS ->
          createUnary("with_columns", relation.getWithColumns().getInput())
              .addAll(
                  Lists.map(
                      relation.getWithColumns().getAliasesList(),
                      alias ->
                          expressions.translateItem(
                              Expression.newBuilder().setAlias(alias).build())));
      case WITH_COLUMNS_RENAMED -> translateRenames(relation.getWithColumnsRenamed());
      case TO_DF ->
          createUnary("rename_all", relation.getToDf().getInput())
              .addStrings(relation.getToDf().getColumnNamesList());
      case TO_SCHEMA ->
          createUnary("to_schema", relation.getToSchema().getInput())
              .addAll(
                  Lists.map(
                      Types.convertType(relation.getToSchema().getSchema()).children(),
                      field -> Types.formatDeclaration(field.name(), field.type())));
      case DROP ->
          createUnary("drop", relation.getDrop().getInput())
              .addStrings(relation.getDrop().getColumnNamesList())
              .addAll(expressions.translateAll(relation.getDrop().getColumnsList()));
      case SUBQUERY_ALIAS ->
          createUnary("alias", relation.getSubqueryAlias().getInput())
              .addStrings(List.of(relation.getSubqueryAlias().getAlias()));
      case FILTER ->
          createUnary("filter", relation.getFilter().getInput())
              .addList(expressions.translateExpression(relation.getFilter().getCondition()));
      case SORT ->
          createUnary(
                  relation.getSort().getIsGlobal() ? "sort" : "sort_partitions",
                  relation.getSort().getInput())
              .addList(expressions.translateOrder(relation.getSort().getOrderList()));
      case LIMIT ->
          createUnary("limit", relation.getLimit().getInput())
              .addList(0, relation.getLimit().getLimit());
      case OFFSET ->
          createUnary("limit", relation.getOffset().getInput())
              .addList(relation.getOffset().getOffset());
      case DEDUPLICATE -> {
        var deduplicate = relation.getDeduplicate();
        Refusals.refuseIf(deduplicate.getWithinWatermark(), "dropDuplicatesWithinWatermark");
        yield createUnary("deduplicate", deduplicate.getInput())
            .addStrings(deduplicate.getColumnNamesList());
      }
      case JOIN -> {
        Join join = relation.getJoin();
        Refusals.refuseIf(join.hasJoinDataType(), "joinWith");
        yield createJoin(
                join.getLeft(), join.getRight(), join.getJoinType(), false, join.getJoinCondition())
            .addStrings(join.getUsingColumnsList());
      }
      case LATERAL_JOIN -> {
        var join = relation.getLateralJoin();
        yield createJoin(
            join.getLeft(), join.getRight(), join.getJoinType(), true, join.getJoinCondition());
      }
      case SET_OP -> translateSetOperation(relation.getSetOp());
      case AGGREGATE -> translateAggregate(relation.getAggregate());
      case UNPIVOT -> translateUnpivot(relation.getUnpivot());
      case REPARTITION ->
          createUnary(
                  relation.getRepartition().getShuffle() ? "repartition" : "coalesce",
                  relation.getRepartition().getInput())
              .addList(relation.getRepartition().getNumPartitions());
      case REPARTITION_BY_EXPRESSION -> translateRepartition(relation.getRepartitionByExpression());
      case HINT -> translateHint(relation.getHint());
      // As in Spark, a watermark does not affect a batch.
      case WITH_WATERMARK ->
          Step.createIdentity(addRelation(relation.getWithWatermark().getInput()));
      case COLLECT_METRICS -> translateObservation(relation);
      case FILL_NA ->
          createUnary("fill_nulls", relation.getFillNa().getInput())
              .addAll(Lists.map(relation.getFillNa().getColsList(), Names::quotePath))
              .addAll(
                  Lists.map(relation.getFillNa().getValuesList(), SqlLiterals::translateLiteral));
      case DROP_NA -> {
        var drop = relation.getDropNa();
        yield createUnary("drop_nulls", drop.getInput())
            .addAll(Lists.map(drop.getColsList(), Names::quotePath))
            .addAll(drop.hasMinNonNulls() ? List.of(drop.getMinNonNulls()) : List.of());
      }
      case REPLACE -> translateReplace(relation.getReplace());
      case MAP_PARTITIONS -> getPython().translateMap(relation.getMapPartitions());
      case GROUP_MAP -> getPython().translateGroupMap(relation.getGroupMap());
      case CO_GROUP_MAP -> getPython().translateCogroupMap(relation.getCoGroupMap());
      case SAMPLE ->
          new SampleTranslator(this, runner)
              .translateSample(relation.getSample(), relation.getCommon().getPlanId());
      case SAMPLE_BY -> new SampleTranslator(this, runner).translateStrata(relation.getSampleBy());
      case SHOW_STRING -> new TableRenderer(this).renderText(relation.getShowString());
      case HTML_STRING -> new TableRenderer(this).renderHtml(relation.getHtmlString());
      case TAIL -> new ReshapeTranslator(this).translateTail(relation.getTail());
      case TRANSPOSE -> new ReshapeTranslator(this).translateTranspose(relation.getTranspose());
      case CROSSTAB -> new ReshapeTranslator(this).translateCrosstab(relation.getCrosstab());
      case SUMMARY, DESCRIBE, COV, CORR, APPROX_QUANTILE, FREQ_ITEMS ->
          new StatisticsTranslator(this).translateRelation(relation);
      default -> throw Refusals.createUnsupported("The relation", relation.getRelTypeCase());
    };
  }

  private Step createUnary(String operator, Relation input) {
    return new Step(operator, addRelation(input));
  }

  private static Step translateRange(Range range) {
    return Step.createQuery(
        "SELECT * FROM range(%d, %d, %d, %d)"
            .formatted(
                range.getStart(), range.getEnd(), range.getStep(), range.getNumPartitions()));
  }

  /** The references are subqueries, or for SQL the DataFrames that it names. */
  private Step translateWithRelations(Relation relation) {
    List<Relation> references = relation.getWithRelations().getReferencesList();
    Relation root = relation.getWithRelations().getRoot();
    references.forEach(
        reference -> referencesByPlanId.put(reference.getCommon().getPlanId(), reference));
    if (!root.hasSql()) {
      return root.getCommon().getPlanId() == relation.getCommon().getPlanId()
          ? createStep(root)
          : Step.createIdentity(addRelation(root));
    }
    return new SqlTranslator(this).translateQuery(relation, references);
  }

  /**
   * Returns the key of the step, which also selects its listing; null in a view, which has none.
   */
  @Nullable String findReaderKey(Relation relation) {
    if (!relation.getCommon().hasPlanId() || isView) {
      return null;
    }
    readerPlanIds.add(relation.getCommon().getPlanId());
    return CacheKeys.formatFrameKey(relation);
  }

  @SuppressWarnings("deprecation") // Clients before 4.0 send a map.
  private Step translateRenames(WithColumnsRenamed renames) {
    return createUnary("rename", renames.getInput())
        .addStrings(
            Lists.concat(
                renames.getRenameColumnsMapMap().keySet(),
                Lists.map(renames.getRenamesList(), WithColumnsRenamed.Rename::getColName)))
        .addStrings(
            Lists.concat(
                renames.getRenameColumnsMapMap().values(),
                Lists.map(renames.getRenamesList(), WithColumnsRenamed.Rename::getNewColName)));
  }

  private Step createJoin(
      Relation left, Relation right, Join.JoinType type, boolean isLateral, Expression condition) {
    String typeName =
        switch (type) {
          case JOIN_TYPE_FULL_OUTER -> "'full'";
          case JOIN_TYPE_LEFT_OUTER -> "'left'";
          case JOIN_TYPE_RIGHT_OUTER -> "'right'";
          case JOIN_TYPE_LEFT_ANTI -> "'anti'";
          case JOIN_TYPE_LEFT_SEMI -> "'semi'";
          case JOIN_TYPE_UNSPECIFIED, JOIN_TYPE_INNER, JOIN_TYPE_CROSS -> "'inner'";
          case UNRECOGNIZED -> throw Refusals.createUnsupported("The join type", type);
        };
    boolean hasCondition = condition.getExprTypeCase() != Expression.ExprTypeCase.EXPRTYPE_NOT_SET;
    return new Step("join", addRelation(left), addRelation(right))
        .addList(typeName, isLateral)
        .addAll(hasCondition ? List.of(expressions.translateExpression(condition)) : List.of());
  }

  private Step translateSetOperation(SetOperation operation) {
    String kind =
        operation.getSetOpType().name().replace("SET_OP_TYPE_", "").toLowerCase(Locale.ROOT);
    return new Step(
            "set_operation",
            addRelation(operation.getLeftInput()),
            addRelation(operation.getRightInput()))
        .addList(
            SqlText.quoteString(kind),
            operation.getIsAll(),
            operation.getByName(),
            operation.getAllowMissingColumns());
  }

  private Step translateAggregate(Aggregate aggregate) {
    if (aggregate.getGroupType() == Aggregate.GroupType.GROUP_TYPE_PIVOT) {
      return new ReshapeTranslator(this).translatePivot(aggregate);
    }
    Step step =
        createUnary("aggregate", aggregate.getInput())
            .addList(
                switch (aggregate.getGroupType()) {
                  case GROUP_TYPE_ROLLUP -> "'rollup'";
                  case GROUP_TYPE_CUBE -> "'cube'";
                  case GROUP_TYPE_GROUPING_SETS -> "'sets'";
                  default -> "'keys'";
                })
            .addAll(expressions.translateItems(aggregate.getGroupingExpressionsList()))
            .addAll(expressions.translateItems(aggregate.getAggregateExpressionsList()));
    aggregate
        .getGroupingSetsList()
        .forEach(set -> step.addAll(expressions.translateAll(set.getGroupingSetList())));
    return step;
  }

  private Step translateUnpivot(Unpivot unpivot) {
    Step step =
        createUnary("unpivot", unpivot.getInput())
            .addStrings(List.of(unpivot.getVariableColumnName(), unpivot.getValueColumnName()))
            .addAll(expressions.translateItems(unpivot.getIdsList()));
    return unpivot.hasValues()
        ? step.addAll(expressions.translateItems(unpivot.getValues().getValuesList()))
        : step;
  }

  /** A sort partitions by range, into as many partitions as the data needs. */
  private Step translateRepartition(RepartitionByExpression repartition) {
    List<Expression> keys = repartition.getPartitionExprsList();
    if (!keys.isEmpty() && keys.stream().allMatch(Expression::hasSortOrder)) {
      return createUnary("repartition_by_range", repartition.getInput())
          .addList(expressions.translateOrder(Lists.map(keys, Expression::getSortOrder)));
    }
    return createUnary("repartition", repartition.getInput())
        .addAll(
            repartition.hasNumPartitions() ? List.of(repartition.getNumPartitions()) : List.of())
        .addAll(expressions.translateAll(keys));
  }

  /** As in Spark, a hint that does not apply has no effect. */
  private Step translateHint(Hint hint) {
    String input = addRelation(hint.getInput());
    List<Expression> parameters = hint.getParametersList();
    int countLength =
        !parameters.isEmpty() && parameters.getFirst().getLiteral().hasInteger() ? 1 : 0;
    return switch (hint.getName().toLowerCase(Locale.ROOT)) {
      case "broadcast", "broadcastjoin", "mapjoin" -> new Step("broadcast", input);
      case "coalesce" -> new Step("coalesce", input).addAll(expressions.translateAll(parameters));
      case "repartition", "rebalance" ->
          new Step("repartition", input)
              .addAll(expressions.translateAll(parameters.subList(0, countLength)))
              .addAll(
                  Lists.map(
                      parameters.subList(countLength, parameters.size()),
                      key ->
                          key.getLiteral().hasString()
                              ? Names.quotePath(key.getLiteral().getString())
                              : expressions.translateExpression(key)));
      case "repartition_by_range" ->
          throw Refusals.createUnsupported("The hint repartition_by_range");
      default -> Step.createIdentity(input);
    };
  }

  private Step translateObservation(Relation relation) {
    CollectMetrics metrics = relation.getCollectMetrics();
    String input = addRelation(metrics.getInput());
    String checked = addStep(new Step("repeatable", input).addList("'observe'"));
    Step aggregation =
        new Step("aggregate", checked)
            .addList("'keys'")
            .addList()
            .addAll(expressions.translateItems(metrics.getMetricsList()));
    observations.add(
        new Observation(metrics.getName(), relation.getCommon().getPlanId(), addStep(aggregation)));
    return Step.createIdentity(checked);
  }

  private Step translateReplace(NAReplace replace) {
    List<NAReplace.Replacement> pairs = replace.getReplacementsList();
    return createUnary("replace_values", replace.getInput())
        .addAll(Lists.map(replace.getColsList(), Names::quotePath))
        .addAll(Lists.map(pairs, pair -> SqlLiterals.translateLiteral(pair.getOldValue())))
        .addAll(Lists.map(pairs, pair -> SqlLiterals.translateLiteral(pair.getNewValue())));
  }
}
