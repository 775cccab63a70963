package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** Analyzes a query of any kind. */
public final class QueryAnalyzer {
  private QueryAnalyzer() {}

  public static Relation analyzeQuery(SqlNode node, QueryContext context) {
    Syntax.OrderedQuery clauses =
        Syntax.unwrap(node) instanceof Syntax.OrderedQuery ordered
            ? ordered
            : new Syntax.OrderedQuery(node, List.of(), List.of(), List.of(), null, null);
    return analyzeQuery(clauses.query(), clauses, context);
  }

  private static Relation analyzeQuery(
      SqlNode body, Syntax.OrderedQuery clauses, QueryContext context) {
    if (body instanceof SqlWith with) {
      return analyzeQuery(with.body, clauses, addCommonTables(with.withList, context));
    }
    if (Syntax.unwrap(body) instanceof Syntax.EmptyRelation(List<Field> fields)) {
      List<ColumnReference> columns =
          Lists.map(
              fields,
              field -> context.registry().createColumn(field.name(), field.type(), List.of()));
      return Relation.create(
          new Values(List.of(), columns), Lists.map(fields, Field::name), columns);
    }
    if (body instanceof SqlSelect select) {
      return new SelectAnalyzer(select, context).analyzeSelect(clauses);
    }
    Relation relation =
        switch (body.getKind()) {
          case ORDER_BY -> analyzeQuery(body, context);
          case UNION, INTERSECT, EXCEPT -> SetOperations.analyzeOperation((SqlCall) body, context);
          case VALUES -> analyzeValues((SqlCall) body, context);
          case EXPLICIT_TABLE ->
              Syntax.unwrap(body) instanceof Syntax.DataFrame(Frame frame)
                  ? context.frame().analyzeFrame(frame, context)
                  : FromAnalyzer.readTable(((SqlCall) body).operand(0), context);
          default -> throw SqlErrors.createInvalid(body, "A query is expected");
        };
    PlanBuilder builder = new PlanBuilder(relation.plan(), context);
    ExpressionAnalyzer analyzer =
        new ExpressionAnalyzer(
            context, context.createScope(relation), builder, Clause.createPlain("ORDER BY"));
    new OrderAnalyzer(clauses, relation.getColumns(), analyzer).applyClauses();
    return relation.withPlan(builder.getPlan());
  }

  public static QueryContext addCommonTables(List<SqlNode> withList, QueryContext enclosing) {
    QueryContext context = enclosing;
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (SqlNode node : withList) {
      SqlWithItem item = (SqlWithItem) node;
      String name = item.name.getSimple();
      if (item.recursive.booleanValue()) {
        throw SqlErrors.createUnsupported(item.name, "WITH RECURSIVE");
      }
      if (!names.add(name)) {
        throw SqlErrors.createInvalid(item.name, "WITH defines '" + name + "' twice");
      }
      Relation relation =
          analyzeQuery(item.query, context).withNames(Syntax.getNames(item.columnList), item.name);
      if (!Plans.findOuterColumns(relation.plan()).isEmpty()) {
        throw SqlErrors.createUnsupported(
            item.name, "A CTE that refers to a column of an enclosing query");
      }
      context = context.withCommonTable(name, new SharedRelation(name, relation));
    }
    return context;
  }

  private static Relation analyzeValues(SqlCall call, QueryContext context) {
    List<List<Expression>> rows = new ArrayList<>();
    for (SqlNode row : call.getOperandList()) {
      List<SqlNode> values = ((SqlCall) row).getOperandList();
      if (values.size() == 1 && isRowConstructor(values.getFirst())) {
        throw SqlErrors.createInvalid(
            row,
            "A row of VALUES that is one struct is ambiguous; write (a, b) for columns, or named_struct(...) for a struct");
      }
      rows.add(
          Lists.map(values, value -> ExpressionAnalyzer.analyzeConstant(context, value, "VALUES")));
    }
    List<DataType> types = new ArrayList<>(findCommonTypes(rows, call, context));
    List<String> names = new ArrayList<>();
    List<ColumnReference> columns = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      int index = i;
      List<DataType> valueTypes = Lists.map(rows, row -> row.get(index).type());
      types.set(
          i, chooseColumnType(valueTypes, types.get(i), "Column " + (i + 1) + " of VALUES", call));
      rows.forEach(
          row -> row.set(index, context.factory().createCast(row.get(index), types.get(index))));
      names.add("col" + (i + 1));
      columns.add(
          context
              .registry()
              .createColumn(names.get(i), types.get(i), Lists.map(rows, row -> row.get(index))));
    }
    return Relation.create(new Values(rows, columns), names, columns);
  }

  /**
   * Returns the type of a column of VALUES or UNPIVOT. Unlike {@code common}, it never parses a
   * string.
   */
  static DataType chooseColumnType(
      List<DataType> types, DataType common, String column, SqlNode node) {
    if (types.stream().anyMatch(type -> TypeCoercion.convertsString(type, common))) {
      throw SqlErrors.createInvalid(
          node,
          "%s has the incompatible types %s; add a CAST"
              .formatted(column, Lists.removeDuplicates(types)));
    }
    return isFloatColumn(types) ? DataType.FLOAT : common;
  }

  /** In Spark's VALUES, unlike its UNION, integers beside a FLOAT become FLOAT. */
  private static boolean isFloatColumn(List<DataType> types) {
    return types.contains(DataType.FLOAT)
        && types.stream()
            .allMatch(
                type ->
                    type.isIntegral() || type.equals(DataType.FLOAT) || type.equals(DataType.NULL));
  }

  private static boolean isRowConstructor(SqlNode node) {
    return node.getKind() == SqlKind.ROW
        || (Syntax.unwrap(node) instanceof Syntax.FunctionCall call
            && call.name().equals("struct"));
  }

  /** Returns the common type of each column of {@code rows}, which must have equal lengths. */
  static List<DataType> findCommonTypes(
      List<? extends List<? extends Expression>> rows, SqlNode node, QueryContext context) {
    List<Integer> lengths = Lists.removeDuplicates(Lists.map(rows, List::size));
    if (lengths.size() > 1) {
      throw SqlErrors.createInvalid(node, "The inputs have different column counts: " + lengths);
    }
    return SqlErrors.callAt(
        node,
        () ->
            IntStream.range(0, lengths.getFirst())
                .mapToObj(
                    i ->
                        context.factory().findCommonType(Lists.map(rows, row -> row.get(i).type())))
                .toList());
  }

  public static Relation castColumns(
      Relation relation, List<DataType> types, QueryContext context) {
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> columns = relation.getColumns();
    for (int i = 0; i < columns.size(); i++) {
      Expression cast = context.factory().createCast(columns.get(i), types.get(i));
      columns.set(i, context.registry().assignColumn(cast, assignments));
    }
    return Relation.create(
        Plans.addColumns(relation.plan(), assignments), relation.getNames(), columns);
  }
}
