package io.lineal.connect.translation;

import io.lineal.core.plan.PythonFunction;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.CreateDataFrameViewCommand;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.jspecify.annotations.Nullable;

/**
 * Translates the plan of one request to SQL, in which a DataFrame is a query of the form {@code
 * TABLE DATAFRAME(...)}. See docs/reference/dataframes.md.
 */
public final class PlanTranslator {
  private final RelationTranslator relations;

  public PlanTranslator(QueryRunner runner) {
    relations = new RelationTranslator(runner);
  }

  /** Returns one query, or the statements of a {@code sql} relation that is no query. */
  public String translateRelation(Relation relation) {
    if (relation.hasSql()) {
      String script = new SqlTranslator(relations).bindArguments(relation.getSql());
      if (SqlFragments.findQuery(script) == null) {
        return script;
      }
    }
    return relations.formatQuery(relations.addRelation(relation));
  }

  /** Returns the text of {@code sql} with the values of its arguments. */
  public String bindArguments(SQL sql) {
    return new SqlTranslator(relations).bindArguments(sql);
  }

  /**
   * Returns a {@code sql} relation whose names denote what they do in the scope {@code scopeId}.
   */
  public static Relation addScope(Relation relation, String scopeId) {
    if (relation.hasWithRelations()) {
      var references = relation.getWithRelations();
      return relation.toBuilder()
          .setWithRelations(references.toBuilder().setRoot(addScope(references.getRoot(), scopeId)))
          .build();
    }
    var argument =
        Expression.newBuilder().setLiteral(Expression.Literal.newBuilder().setString(scopeId));
    return relation.toBuilder()
        .setSql(
            relation.getSql().toBuilder()
                .putNamedArguments(SqlTranslator.SCOPE_ARGUMENT, argument.build()))
        .build();
  }

  /** Returns a query whose result has the cache key {@code key}. */
  public String translateKeyed(Relation relation, String key) {
    // An alias removes the keys that a join has hidden, which a checkpoint would show.
    Step rows = new Step("alias", relations.addRelation(relation)).addKey(key).addList("'stored'");
    return relations.formatQuery(relations.addStep(rows));
  }

  /** Returns a script. */
  public String translateCommand(Command command) {
    WriteTranslator writes = new WriteTranslator(relations);
    return switch (command.getCommandTypeCase()) {
      case WRITE_OPERATION -> writes.translateWrite(command.getWriteOperation());
      case WRITE_OPERATION_V2 -> writes.translateWriteTo(command.getWriteOperationV2());
      case MERGE_INTO_TABLE_COMMAND -> writes.translateMerge(command.getMergeIntoTableCommand());
      case CREATE_DATAFRAME_VIEW -> translateView(command.getCreateDataframeView());
      default -> throw Refusals.createUnsupported("The command", command.getCommandTypeCase());
    };
  }

  /** Stores the code of a function that the client registers. */
  public PythonFunction defineFunction(CommonInlineUserDefinedFunction function) {
    return relations.getPython().defineFunction(function);
  }

  private String translateView(CreateDataFrameViewCommand view) {
    Refusals.refuseIf(view.getIsGlobal(), "A global temporary view");
    return "CREATE %sTEMPORARY VIEW %s AS %s"
        .formatted(
            view.getReplace() ? "OR REPLACE " : "",
            Names.quotePath(view.getName()),
            relations.formatQuery(relations.addViewRelation(view.getInput())));
  }

  /**
   * Runs a job for each {@code observe} of the translated plan. Call it before a write, which may
   * change the observed tables.
   */
  public List<ObservedMetrics> collectMetrics() {
    List<ObservedMetrics> results = new ArrayList<>();
    for (RelationTranslator.Observation observation : relations.getObservations()) {
      List<ColumnDescription> columns = relations.describeStep(observation.stepId());
      List<@Nullable Object> values =
          relations.collectRows(Step.createIdentity(observation.stepId())).getFirst();
      ObservedMetrics.Builder metrics =
          ObservedMetrics.newBuilder().setName(observation.name()).setPlanId(observation.planId());
      for (int i = 0; i < columns.size(); i++) {
        metrics
            .addKeys(columns.get(i).name())
            .addValues(SqlLiterals.createLiteral(columns.get(i).type(), values.get(i)));
      }
      results.add(metrics.build());
    }
    return results;
  }

  /** Returns {@code sql}, the text of {@code statement}, so that an INSERT needs its table. */
  public static String requireTarget(String sql, Statement statement) {
    boolean isInsert =
        statement instanceof Statement.Write write
            && (write.mode() == TableTarget.WriteMode.APPEND
                || write.mode() == TableTarget.WriteMode.OVERWRITE);
    return isInsert
        ? WriteTranslator.requireTable(
                String.join(
                    ".", Lists.map(((Statement.Write) statement).table().names, Names::quoteName)))
            + sql
        : sql;
  }

  /** Parses a type, or a list of fields as a struct. */
  public static DataType parseDdl(String ddl) {
    return Types.parseType(ddl);
  }

  /** Parses a list of fields, with their nullability. */
  public static List<ColumnDescription> parseColumns(String ddl) {
    return Types.parseSchema(ddl);
  }
}
