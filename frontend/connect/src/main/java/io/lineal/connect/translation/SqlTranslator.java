package io.lineal.connect.translation;

import io.lineal.planner.logical.Lists;
import io.lineal.table.planning.SharedInputs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;

/** Translates the relations of {@code spark.sql}. */
record SqlTranslator(RelationTranslator relations) {
  /** Has the id of a query's scope. No marker can have this name. */
  static final String SCOPE_ARGUMENT = "(scope)";

  /** {@code references} has the DataFrames that the query names. */
  Step translateQuery(Relation relation, List<Relation> references) {
    Relation root = relation.hasWithRelations() ? relation.getWithRelations().getRoot() : relation;
    List<String> definitions =
        Lists.map(
            Lists.filter(references, Relation::hasSubqueryAlias),
            named ->
                "%s AS (TABLE %s)"
                    .formatted(
                        Names.quoteName(named.getSubqueryAlias().getAlias()),
                        relations.addRelation(named)));
    String query = getQuery(root.getSql());
    return createQuery(
        definitions.isEmpty()
            ? query
            : "WITH %s SELECT * FROM (%s)".formatted(String.join(", ", definitions), query),
        root.getSql(),
        relation);
  }

  /** Returns the statements of {@code sql} with the values of its arguments. */
  @SuppressWarnings("deprecation") // Clients before 4.0 send literals.
  String bindArguments(SQL sql) {
    Map<String, String> named = new HashMap<>();
    sql.getArgsMap().forEach((name, value) -> named.put(name, translateParameter(value)));
    sql.getNamedArgumentsMap()
        .forEach(
            (name, value) ->
                named.put(
                    name,
                    relations.getExpressions().translateExpression(removeDecimalTypes(value))));
    return SqlFragments.bindArguments(
        sql.getQuery(),
        named,
        Lists.concat(
            Lists.map(sql.getPosArgsList(), SqlTranslator::translateParameter),
            relations
                .getExpressions()
                .translateAll(
                    Lists.map(sql.getPosArgumentsList(), SqlTranslator::removeDecimalTypes))));
  }

  private static String translateParameter(Expression.Literal value) {
    return SqlLiterals.translateLiteral(
        removeDecimalTypes(Expression.newBuilder().setLiteral(value).build()).getLiteral());
  }

  /**
   * Spark inserts a parameter as text, so a decimal has the precision of its digits: 1.07 is a
   * DECIMAL(3,2), although PySpark declares 10 digits.
   */
  private static Expression removeDecimalTypes(Expression value) {
    Expression.Builder result = value.toBuilder();
    if (value.getLiteral().hasDecimal()) {
      result.setLiteral(
          value.getLiteral().toBuilder()
              .setDecimal(value.getLiteral().getDecimal().toBuilder().clearPrecision()));
    } else if (value.hasAlias()) {
      result.setAlias(
          value.getAlias().toBuilder().setExpr(removeDecimalTypes(value.getAlias().getExpr())));
    } else if (value.hasUnresolvedFunction()) {
      Expression.UnresolvedFunction call = value.getUnresolvedFunction();
      result.setUnresolvedFunction(
          call.toBuilder()
              .clearArguments()
              .addAllArguments(
                  Lists.map(call.getArgumentsList(), SqlTranslator::removeDecimalTypes)));
    }
    return result.build();
  }

  private String getQuery(SQL sql) {
    String query = SqlFragments.findQuery(bindArguments(sql));
    if (query == null) {
      throw Refusals.createUnsupported("SQL that is not one query as the input of a DataFrame");
    }
    return query;
  }

  private Step createQuery(String query, SQL sql, Relation relation) {
    Expression scope = sql.getNamedArgumentsMap().get(SCOPE_ARGUMENT);
    Step step =
        Step.createQuery(query)
            .addStrings(scope == null ? List.of() : List.of(scope.getLiteral().getString()));
    // Only a name in backticks can be a path.
    String key = query.contains("`") ? relations.findReaderKey(relation) : null;
    return key == null ? step : step.addStrings(List.of(SharedInputs.READER_OPTION + "=" + key));
  }
}
