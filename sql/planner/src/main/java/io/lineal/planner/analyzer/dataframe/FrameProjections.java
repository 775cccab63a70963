package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.query.FileNameTable;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.analyzer.query.SelectAnalyzer;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * The DataFrame steps that compute, remove or rename columns. A column that passes through keeps
 * its identity and plan ids, so a long chain of steps costs no more than its computed columns.
 */
public final class FrameProjections {
  /** The expression {@code col_regex('pattern')}, which expands like a star. */
  private static final String REGEX_FUNCTION = "col_regex";

  /** A select item, and the input column that it only names, if any. */
  public record Item(SqlNode node, @Nullable NamedColumn source) {}

  private FrameProjections() {}

  static FrameRows selectItems(FrameStep step) {
    FrameRows input = step.readInput();
    return projectItems(step, input, expandItems(step, input, step.getItems(1)));
  }

  /** Each item replaces all columns with its name, or is appended. */
  static FrameRows setColumns(FrameStep step) {
    FrameRows input = step.readInput();
    Map<String, SqlNode> itemsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (SqlNode item : step.getItems(1)) {
      if (itemsByName.put(step.getAlias(item), item) != null) {
        throw SqlErrors.createInvalid(item, "Column '" + step.getAlias(item) + "' is set twice");
      }
    }
    step.context()
        .addOmissions(
            Lists.filter(input.getColumns(), column -> itemsByName.containsKey(column.name())));
    List<Item> items = new ArrayList<>();
    Set<SqlNode> appended = new LinkedHashSet<>(step.getItems(1));
    for (NamedColumn column : input.getColumns()) {
      SqlNode replacement = itemsByName.get(column.name());
      items.add(
          replacement == null ? new Item(step.getNode(), column) : new Item(replacement, null));
      appended.remove(replacement);
    }
    appended.forEach(item -> items.add(new Item(item, null)));
    return projectItems(step, input, items);
  }

  /** Analyzes {@code drop(input)(name, ...)(column, ...)}. A missing column is no error. */
  static FrameRows dropColumns(FrameStep step) {
    FrameRows input = step.readInput();
    Scope scope = step.context().createScope(input.relation());
    Set<NamedColumn> removed = new HashSet<>();
    step.getStrings(1)
        .forEach(
            name ->
                removed.addAll(
                    Lists.filter(
                        input.getColumns(), column -> column.name().equalsIgnoreCase(name))));
    for (SqlNode node : step.syntax().getExpressions(2)) {
      NamedColumn column = findColumn(node, scope);
      if (column != null) {
        removed.addAll(
            Lists.filter(
                input.getColumns(),
                other ->
                    other.column().equals(column.column())
                        && other.name().equalsIgnoreCase(column.name())));
      }
    }
    step.context().addOmissions(List.copyOf(removed));
    return input.project(
        input.getPlan(), Lists.filter(input.getColumns(), column -> !removed.contains(column)));
  }

  /** Analyzes {@code rename(input)(old name, ...)(new name, ...)}, which apply in this order. */
  static FrameRows renameColumns(FrameStep step) {
    FrameRows input = step.readInput();
    List<NamedColumn> columns = input.getColumns();
    for (int i = 0; i < step.getItems(1).size(); i++) {
      String oldName = step.getString(1, i);
      String newName = step.getString(2, i);
      if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(oldName))) {
        step.context().namespace().getColumnNames().addSkippedRename(oldName, newName);
      }
      columns.replaceAll(
          column ->
              column.name().equalsIgnoreCase(oldName)
                  ? new NamedColumn(null, newName, column.column())
                  : column);
    }
    return input.project(input.getPlan(), columns);
  }

  static FrameRows renameAllColumns(FrameStep step) {
    FrameRows input = step.readInput();
    Relation renamed = input.relation().withNames(step.getStrings(1), step.getNode());
    // Two copies of a column become different columns, which a rollup, for example, tells apart.
    Set<ColumnReference> usedColumns = new HashSet<>();
    List<Assignment> assignments = new ArrayList<>();
    List<NamedColumn> columns = renamed.getVisibleColumns();
    columns.replaceAll(
        column -> {
          if (usedColumns.add(column.column())) {
            return column;
          }
          assignments.add(
              new Assignment(
                  step.context().registry().createAlias(column.column()), column.column()));
          return column.withColumn(assignments.getLast().column());
        });
    return input.project(Plans.addColumns(input.getPlan(), assignments), columns);
  }

  /** Replaces each column for which {@code mapping} returns another expression. */
  static FrameRows mapColumns(
      FrameStep step, FrameRows input, Function<NamedColumn, Expression> mapping) {
    List<Assignment> assignments = new ArrayList<>();
    List<NamedColumn> columns = input.getColumns();
    columns.replaceAll(
        column -> {
          Expression value = mapping.apply(column);
          return value.equals(column.column())
              ? column
              : new NamedColumn(
                  null,
                  column.name(),
                  step.context().registry().assignColumn(column.name(), value, assignments));
        });
    return input.project(Plans.addColumns(input.getPlan(), assignments), columns);
  }

  /** Expands the stars and patterns that stand for input columns. */
  public static List<Item> expandItems(FrameStep step, FrameRows input, List<SqlNode> nodes) {
    Scope scope = step.context().createScope(input.relation());
    List<Item> items = new ArrayList<>();
    for (SqlNode node : nodes) {
      SqlNode expression = Frame.getExpression(node);
      boolean isPlain =
          Syntax.unwrap(node) instanceof Syntax.SelectItem item
              && item.aliases().isEmpty()
              && item.excludedColumns().isEmpty();
      List<NamedColumn> expansion = isPlain ? findExpansion(expression, scope, step) : null;
      if (expansion != null) {
        expansion.forEach(column -> items.add(new Item(node, column)));
      } else {
        NamedColumn column = isPlain ? findColumn(expression, scope) : null;
        items.add(
            new Item(
                node,
                column == null
                    ? null
                    : column.spellAs(((SqlIdentifier) expression).names.getLast())));
      }
    }
    return items;
  }

  private static @Nullable List<NamedColumn> findExpansion(
      SqlNode node, Scope scope, FrameStep step) {
    if (Syntax.unwrap(node) instanceof Syntax.FunctionCall call
        && call.name().equals(REGEX_FUNCTION)
        && call.arguments().size() == 1) {
      String regex =
          (String)
              step.context()
                  .evaluateConstant(call.arguments().getFirst(), DataType.STRING, REGEX_FUNCTION);
      try {
        Pattern pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
        Predicate<NamedColumn> isMatch = column -> pattern.matcher(column.name()).matches();
        List<NamedColumn> columns =
            Lists.filter(scope.columns(), column -> !column.qualifiedOnly());
        step.context().addOmissions(Lists.filter(columns, isMatch.negate()));
        return Lists.filter(columns, isMatch);
      } catch (PatternSyntaxException e) {
        throw SqlErrors.createInvalid(node, "The column pattern is invalid: " + e.getMessage());
      }
    }
    if (!(node instanceof SqlIdentifier star) || !star.isStar() || star.names.size() > 2) {
      return null;
    }
    String qualifier = star.names.size() == 1 ? null : star.names.getFirst();
    List<NamedColumn> columns =
        Lists.filter(
            scope.expandStar(qualifier, node), column -> !FileNameTable.isFileName(column));
    return columns.isEmpty() && qualifier != null
        ? null
        : Lists.map(columns, column -> column.spellAs(column.name()));
  }

  /** Returns null unless {@code node} is the whole name of a column. */
  static @Nullable NamedColumn findColumn(SqlNode node, Scope scope) {
    if (!(node instanceof SqlIdentifier name) || name.isStar() || name.names.size() > 2) {
      return null;
    }
    String qualifier = name.names.size() == 1 ? null : name.names.getFirst();
    return scope.findColumn(qualifier, name.names.getLast(), node) == null
        ? null
        : scope.listMatches(qualifier, name.names.getLast()).getFirst();
  }

  public static FrameRows projectItems(FrameStep step, FrameRows input, List<Item> items) {
    List<SqlNode> computedNodes =
        Lists.map(Lists.filter(items, item -> item.source() == null), Item::node);
    if (computedNodes.isEmpty()) {
      return input.project(
          input.getPlan(), Lists.map(items, item -> Objects.requireNonNull(item.source())));
    }
    SelectAnalyzer analyzer =
        new SelectAnalyzer(
            createSelect(step, computedNodes, null, null), input.relation(), step.context());
    Relation computed = analyzer.analyzeSelect(createClauses(step, List.of()));
    Iterator<List<NamedColumn>> outputs = analyzer.groupByItem(computed).iterator();
    List<NamedColumn> columns =
        Lists.flatMap(
            items, item -> item.source() == null ? outputs.next() : List.of(item.source()));
    if (!analyzer.isAggregated()) {
      return input.project(computed.plan(), columns);
    }
    for (Item item : items) {
      if (item.source() != null) {
        throw SqlErrors.createInvalid(
            item.node(),
            "Column '%s' is selected beside an aggregate function; use groupBy, or a window"
                .formatted(item.source().name()));
      }
    }
    return new FrameRows(computed);
  }

  static SqlSelect createSelect(
      FrameStep step, List<SqlNode> items, @Nullable List<SqlNode> keys, @Nullable SqlNode having) {
    SqlParserPos position = step.getNode().getParserPosition();
    items.forEach(
        item -> {
          if (!(Syntax.unwrap(item) instanceof Syntax.SelectItem)) {
            throw SqlErrors.createInvalid(item, "A select item is expected");
          }
        });
    return new SqlSelect(
        position,
        null,
        new SqlNodeList(items, position),
        null,
        null,
        keys == null ? null : new SqlNodeList(keys, position),
        having,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  static Syntax.OrderedQuery createClauses(FrameStep step, List<SqlNode> sortKeys) {
    return new Syntax.OrderedQuery(step.getNode(), sortKeys, List.of(), List.of(), null, null);
  }

  static SqlNode createItem(SqlNode expression, String alias) {
    return Syntax.wrap(new Syntax.SelectItem(expression, List.of(alias), List.of()), expression);
  }
}
