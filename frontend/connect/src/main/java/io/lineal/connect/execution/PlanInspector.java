package io.lineal.connect.execution;

import io.lineal.connect.arrow.ArrowRows;
import io.lineal.connect.translation.PlanTranslator;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.inspection.SchemaTree;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;

/** Answers questions about a plan without running it. */
record PlanInspector(Operation operation) {
  /** The release of Spark whose results this server has. */
  private static final String SPARK_VERSION = "4.1.2";

  AnalyzePlanResponse.Builder analyzePlan(AnalyzePlanRequest request) {
    AnalyzePlanResponse.Builder response = AnalyzePlanResponse.newBuilder();

    return switch (request.getAnalyzeCase()) {
      case SCHEMA ->
          response.setSchema(
              AnalyzePlanResponse.Schema.newBuilder()
                  .setSchema(
                      ProtoTypes.convertColumns(
                          describeRelation(request.getSchema().getPlan().getRoot()))));
      case TREE_STRING ->
          response.setTreeString(
              AnalyzePlanResponse.TreeString.newBuilder()
                  .setTreeString(formatTree(request.getTreeString())));
      case EXPLAIN ->
          response.setExplain(
              AnalyzePlanResponse.Explain.newBuilder()
                  .setExplainString(explainRelation(request.getExplain().getPlan().getRoot())));
      case IS_LOCAL ->
          response.setIsLocal(
              AnalyzePlanResponse.IsLocal.newBuilder()
                  .setIsLocal(request.getIsLocal().getPlan().getRoot().hasLocalRelation()));
      case IS_STREAMING -> {
        // The translation refuses a stream.
        describeRelation(request.getIsStreaming().getPlan().getRoot());
        yield response.setIsStreaming(AnalyzePlanResponse.IsStreaming.getDefaultInstance());
      }
      case SPARK_VERSION ->
          response.setSparkVersion(
              AnalyzePlanResponse.SparkVersion.newBuilder().setVersion(SPARK_VERSION));
      case DDL_PARSE ->
          response.setDdlParse(
              AnalyzePlanResponse.DDLParse.newBuilder()
                  .setParsed(parseDdl(request.getDdlParse().getDdlString())));
      case PERSIST -> {
        new Caching(operation)
            .cacheRelation(
                request.getPersist().getRelation(), request.getPersist().getStorageLevel());
        yield response.setPersist(AnalyzePlanResponse.Persist.getDefaultInstance());
      }
      case UNPERSIST -> {
        new Caching(operation).uncacheRelation(request.getUnpersist().getRelation());
        yield response.setUnpersist(AnalyzePlanResponse.Unpersist.getDefaultInstance());
      }
      case GET_STORAGE_LEVEL ->
          response.setGetStorageLevel(
              AnalyzePlanResponse.GetStorageLevel.newBuilder()
                  .setStorageLevel(
                      new Caching(operation)
                          .getStorageLevel(request.getGetStorageLevel().getRelation())));
      default -> throw PlanExecutor.createRefusal("The analysis " + request.getAnalyzeCase());
    };
  }

  private static DataType parseDdl(String text) {
    var type = PlanTranslator.parseDdl(text);
    return type.kind() == TypeKind.STRUCT
        ? ProtoTypes.convertColumns(PlanTranslator.parseColumns(text))
        : ProtoTypes.convertType(type);
  }

  private List<ColumnDescription> describeRelation(Relation relation) {
    ArrowRows rows = PlanExecutor.findLocalRows(relation);
    if (rows != null) {
      return ProtoTypes.describeFields(rows.fields());
    }
    String sql = translateRelation(relation);
    return namesAllColumns(relation)
        ? operation.describeQuery(sql)
        : operation.analyzeForClient(sql).columns();
  }

  /**
   * Returns true only if the program has named each column, so that none shows what a file table's
   * sample lacks.
   */
  private static boolean namesAllColumns(Relation relation) {
    return switch (relation.getRelTypeCase()) {
      case PROJECT ->
          relation.getProject().getExpressionsList().stream()
              .noneMatch(
                  item ->
                      item.hasUnresolvedStar()
                          || item.hasUnresolvedRegex()
                          || item.getExpressionString().getExpression().contains("*"));
      case AGGREGATE -> true;
      case FILTER -> namesAllColumns(relation.getFilter().getInput());
      case SORT -> namesAllColumns(relation.getSort().getInput());
      case LIMIT -> namesAllColumns(relation.getLimit().getInput());
      case DEDUPLICATE -> namesAllColumns(relation.getDeduplicate().getInput());
      case WITH_COLUMNS -> namesAllColumns(relation.getWithColumns().getInput());
      default -> false;
    };
  }

  /** A line at depth {@code n} has its marker after {@code n - 1} indents of five characters. */
  private String formatTree(AnalyzePlanRequest.TreeString request) {
    int maxDepth = request.getLevel() > 0 ? request.getLevel() : Integer.MAX_VALUE;
    return SchemaTree.formatColumns(describeRelation(request.getPlan().getRoot()))
        .lines()
        .filter(line -> line.indexOf("|--") / 5 < maxDepth)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private String explainRelation(Relation relation) {
    String sql = translateRelation(relation);
    return Explainer.formatText(
        operation.jobs.previewPlan(
            operation.session.createRequest(sql),
            operation.session.createSqlState(operation.session.getRecord(), sql),
            Instant.now()));
  }

  private String translateRelation(Relation relation) {
    return new PlanTranslator(operation).translateRelation(relation);
  }
}
