package io.lineal.planner.analyzer.query;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.SqlErrors;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * What a query can refer to.
 *
 * @param commonTables the CTEs in scope, by lower-case name
 * @param outer the scope of the enclosing query, for correlated references
 * @param frame has the steps of the enclosing DataFrame plan, if any
 */
public record QueryContext(
    SourceText source,
    ColumnRegistry registry,
    ExpressionFactory factory,
    Namespace namespace,
    Map<String, SharedRelation> commonTables,
    Scope outer,
    FrameScope frame) {
  public QueryContext withFrame(FrameScope newFrame) {
    return new QueryContext(source, registry, factory, namespace, commonTables, outer, newFrame);
  }

  public QueryContext withTimeZone(ZoneId zone) {
    return new QueryContext(
        source, registry, factory.withTimeZone(zone), namespace, commonTables, outer, frame);
  }

  public QueryContext withOuter(Scope scope) {
    return new QueryContext(source, registry, factory, namespace, commonTables, scope, frame);
  }

  QueryContext withCommonTable(String name, SharedRelation relation) {
    Map<String, SharedRelation> tables = new HashMap<>(commonTables);
    tables.put(name.toLowerCase(Locale.ROOT), relation);
    return new QueryContext(source, registry, factory, namespace, tables, outer, frame);
  }

  /** Notes that the script takes all columns but {@code omitted}. */
  public void addOmissions(List<NamedColumn> omitted) {
    namespace.getColumnNames().addOmissions(Lists.map(omitted, NamedColumn::column), registry);
  }

  /** Notes that the result depends on which of {@code names} are missing among {@code columns}. */
  public void addAbsences(List<String> names, List<NamedColumn> columns) {
    Set<String> presentNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    columns.forEach(column -> presentNames.add(column.name()));
    List<String> missingNames = Lists.filter(names, name -> !presentNames.contains(name));
    if (!missingNames.isEmpty()) {
      namespace
          .getColumnNames()
          .addAbsences(missingNames, Lists.map(columns, NamedColumn::column), registry);
    }
  }

  /** Searches {@code scope} for a name that the script has written. */
  @Nullable ColumnReference resolveColumn(
      Scope scope, @Nullable String qualifier, String name, SqlNode node) {
    ColumnReference column = scope.findColumn(qualifier, name, node);
    if (column != null) {
      namespace.getColumnNames().addReference(name, column, registry);
    }
    return column;
  }

  /** Returns the context of a statement, in which views are analyzed. */
  QueryContext getTopLevel() {
    return new QueryContext(
        source, registry, factory, namespace, Map.of(), Scope.EMPTY, frame.getTopLevel());
  }

  public Scope createScope(Relation relation) {
    return new Scope(relation.namedColumns(), outer);
  }

  /** Evaluates {@code node}, which must be a non-NULL constant that can be cast to {@code type}. */
  public Object evaluateConstant(SqlNode node, DataType type, String clause) {
    Expression expression = ExpressionAnalyzer.analyzeConstant(this, node, clause);
    boolean truncates =
        type.isIntegral() && (expression.type().isFloatingPoint() || expression.type().scale() > 0);
    if (!truncates
        && factory.getFunctions().canCast(expression.type(), type)
        && factory.createCast(expression, type) instanceof Literal literal
        && literal.value() != null) {
      return Objects.requireNonNull(JavaValues.getValue(literal));
    }
    throw SqlErrors.createInvalid(node, clause + " needs a constant of type " + type);
  }

  public long evaluateCount(SqlNode node, String clause) {
    long count = (Long) evaluateConstant(node, DataType.BIGINT, clause);
    if (count < 0) {
      throw SqlErrors.createInvalid(node, clause + " must not be negative, but is " + count);
    }
    return count;
  }
}
