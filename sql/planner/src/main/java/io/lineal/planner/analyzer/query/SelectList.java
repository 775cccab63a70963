package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The items of a SELECT, with stars expanded. */
final class SelectList {
  private record Item(String name, Expression expression, ColumnReference column, SqlNode node) {}

  private final QueryContext context;
  private final PlanBuilder builder;

  private final List<Item> items = new ArrayList<>();

  SelectList(QueryContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
  }

  int getSize() {
    return items.size();
  }

  List<String> getNames() {
    return Lists.map(items, Item::name);
  }

  List<Expression> getExpressions() {
    return Lists.map(items, Item::expression);
  }

  List<ColumnReference> getColumns() {
    return Lists.map(items, Item::column);
  }

  void addItem(SqlNode node, ExpressionAnalyzer analyzer) {
    Syntax.SelectItem item = (Syntax.SelectItem) Objects.requireNonNull(Syntax.unwrap(node));
    SqlNode expression = item.expression();
    boolean star = expression instanceof SqlIdentifier identifier && identifier.isStar();
    if (star ? !item.aliases().isEmpty() : !item.excludedColumns().isEmpty()) {
      throw SqlErrors.createInvalid(node, "A star takes no alias, and only a star takes EXCEPT");
    }
    if (star) {
      analyzer
          .expandStar((SqlIdentifier) expression, item.excludedColumns())
          .forEach(value -> addValue(value.name(), value.expression(), node));
    } else if (Generator.isCall(expression)) {
      Generator.analyzeCall(expression, false, null, item.aliases(), analyzer)
          .forEach(column -> addValue(column.name(), column.column(), node));
    } else if (item.aliases().size() > 1) {
      throw SqlErrors.createInvalid(node, "An expression takes one alias, not " + item.aliases());
    } else {
      Expression value = analyzer.analyzeExpression(expression);
      addValue(
          item.aliases().isEmpty()
              ? getDefaultName(expression, value, node, analyzer.scope())
              : item.aliases().getFirst(),
          value,
          node);
      context.namespace().getJsonHashCheck().addListedColumn(items.getLast().column());
    }
  }

  private String getDefaultName(SqlNode expression, Expression value, SqlNode item, Scope scope) {
    if (context.frame().isInsideFrame()) {
      return new SparkNames(scope, context).getColumnName(expression);
    }
    ScriptViews views = context.namespace().getViews();
    // A view of Spark has the name current_date() for current_date, and CAST(s.x AS INT) for x.
    boolean isConstant = Expressions.getColumns(value).isEmpty();
    if (expression instanceof SqlIdentifier identifier) {
      if (isConstant) {
        views.addExpressionName(identifier.names.getLast());
      }
      return identifier.names.getLast();
    }
    String windowName = TimeWindow.findName(expression);
    if (windowName != null) {
      return windowName;
    }
    // Spark names a cast after its operand.
    if (Syntax.unwrap(expression) instanceof Syntax.Cast cast
        && cast.operand() instanceof SqlIdentifier identifier) {
      if (isConstant || !identifier.isSimple()) {
        views.addExpressionName(identifier.names.getLast());
      }
      return identifier.names.getLast();
    }
    String text = context.source().getText(SqlErrors.getPosition(item));
    views.addExpressionName(text);
    context.namespace().literalNames.addExpressionText(text);
    return text;
  }

  private void addValue(String name, Expression expression, SqlNode node) {
    items.add(new Item(name, expression, context.registry().createColumn(name, expression), node));
  }

  /**
   * Returns the text that {@code key} stands for: a select item if it is an alias or an ordinal.
   */
  static SqlNode findKeyDefinition(
      SqlNode key, List<Syntax.SelectItem> items, ExpressionAnalyzer analyzer) {
    List<SqlNode> definitions = new ArrayList<>();
    for (Syntax.SelectItem item : items) {
      if (key instanceof SqlIdentifier name
          && name.isSimple()
          && item.aliases().stream().anyMatch(name.getSimple()::equalsIgnoreCase)
          && analyzer.scope().listMatches(null, name.getSimple()).isEmpty()) {
        return item.expression();
      }
      definitions.addAll(
          Syntax.unwrap(key) instanceof Syntax.Constant
                  && item.expression() instanceof SqlIdentifier star
                  && star.isStar()
              ? Collections.nCopies(
                  analyzer.expandStar(star, item.excludedColumns()).size(), item.expression())
              : List.of(item.expression()));
    }
    return Objects.requireNonNullElse(findByOrdinal(key, definitions), key);
  }

  boolean hasGenerator() {
    return getExpressions().stream().anyMatch(builder::usesGenerator);
  }

  /**
   * Evaluates the items. As in Spark, window functions and volatile calls see the generated rows,
   * unless the query is {@code aggregated}: then the generator multiplies finished rows.
   */
  void addProjection(boolean aggregated, UnaryOperator<List<Assignment>> rewriteLastItems) {
    items.forEach(item -> builder.checkGrouping(item.expression(), item.node()));
    Map<Boolean, List<Item>> itemsByIsEarly =
        items.stream()
            .collect(
                Collectors.partitioningBy(
                    item -> aggregated && !builder.usesGenerator(item.expression())));
    List<Item> lateItems = Objects.requireNonNull(itemsByIsEarly.get(false));
    addItems(
        Objects.requireNonNull(itemsByIsEarly.get(true)),
        lateItems.isEmpty() ? rewriteLastItems : UnaryOperator.identity());
    builder.addGenerators(items.getFirst().node());
    addItems(lateItems, rewriteLastItems);
  }

  /** Evaluates {@code selected} in one projection, so that they belong to one stage. */
  private void addItems(List<Item> selected, UnaryOperator<List<Assignment>> rewrite) {
    if (!selected.isEmpty()) {
      List<Expression> expressions =
          builder.prepareExpressions(
              Lists.map(selected, Item::expression), selected.getFirst().node());
      builder.setPlan(
          Plans.addColumns(
              builder.getPlan(),
              rewrite.apply(
                  Plans.renameColumns(
                          builder.getPlan(), expressions, Lists.map(selected, Item::column))
                      .assignments())));
    }
  }

  boolean hasWindowItem(String name) {
    return items.stream()
        .anyMatch(
            item -> item.name().equalsIgnoreCase(name) && builder.usesWindow(item.expression()));
  }

  boolean hasItem(String name) {
    return items.stream().anyMatch(item -> item.name().equalsIgnoreCase(name));
  }

  /** Resolves a name that is used before the select list is evaluated. */
  @Nullable Expression resolveInputFirst(
      String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node) {
    Expression column = inputColumn.get().orElse(null);
    return column == null && hasItem(name) ? shareItem(name, node) : column;
  }

  /** Resolves a name that is used after the select list is evaluated. */
  @Nullable Expression resolveOutputFirst(
      String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node) {
    return hasItem(name)
        ? items.get(findItem(name, node)).column()
        : inputColumn.get().orElse(null);
  }

  /**
   * Returns the value of an item for a second use, which must not evaluate a volatile call again,
   * nor copy a large expression.
   */
  Expression shareItem(String name, SqlNode node) {
    int index = findItem(name, node);
    Item item = items.get(index);
    Expression shared =
        Expressions.isLarge(item.expression())
            ? builder.shareValue(item.expression())
            : builder.evaluateOnce(item.expression());
    items.set(index, new Item(item.name(), shared, item.column(), item.node()));
    return shared;
  }

  private int findItem(String name, SqlNode node) {
    List<Integer> indexes = Lists.findIndexes(items, item -> item.name().equalsIgnoreCase(name));
    if (Set.copyOf(Lists.select(getExpressions(), indexes)).size() > 1) {
      throw SqlErrors.createInvalid(node, "Name '" + name + "' is ambiguous in the select list");
    }
    return indexes.getFirst();
  }

  /** Returns the element of {@code values} that an ordinal selects, or null for another node. */
  static <T> @Nullable T findByOrdinal(SqlNode node, List<T> values) {
    if (!(Syntax.unwrap(node) instanceof Syntax.Constant(Literal literal))
        || !literal.type().equals(DataType.INT)) {
      return null;
    }
    int ordinal = Integer.parseInt(Objects.requireNonNull(literal.value()));
    if (ordinal < 1 || ordinal > values.size()) {
      throw SqlErrors.createInvalid(
          node,
          "Position %d is outside the select list, 1 to %d".formatted(ordinal, values.size()));
    }
    return values.get(ordinal - 1);
  }

  /** Returns whether {@code nodes} is the word ALL, and no column has this name. */
  static boolean isAll(List<SqlNode> nodes, Scope scope) {
    return nodes.size() == 1
        && nodes.getFirst() instanceof SqlIdentifier name
        && name.isSimple()
        && name.getSimple().equalsIgnoreCase("all")
        && scope.findColumn(null, "all", name) == null;
  }
}
