package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of an expression in one clause of a query. */
public record ExpressionAnalyzer(
    QueryContext context, Scope scope, PlanBuilder builder, Clause clause) {
  public record NamedValue(String name, Expression expression) {}

  private static final Set<String> NILADIC_FUNCTIONS = Set.of("current_date", "current_timestamp");

  /** Analyzes an expression that refers to no column and has no subquery. */
  public static Expression analyzeConstant(QueryContext context, SqlNode node, String clause) {
    PlanBuilder builder = new PlanBuilder(FromAnalyzer.createSingleRow().plan(), context);
    Expression expression =
        new ExpressionAnalyzer(context, Scope.EMPTY, builder, Clause.createPlain(clause))
            .analyzeExpression(node);
    if (!Expressions.getColumns(expression).isEmpty()) {
      throw SqlErrors.createUnsupported(node, "A subquery in " + clause);
    }
    return expression;
  }

  public ExpressionAnalyzer withClause(Clause newClause) {
    return new ExpressionAnalyzer(context, scope, builder, newClause);
  }

  /** Analyzes a predicate for which NULL and FALSE have the same effect. */
  public Expression analyzeFilter(SqlNode node) {
    List<Expression> conjuncts = new ArrayList<>();
    for (SqlNode conjunct : OperatorAnalyzer.flattenOperands(node, SqlKind.AND)) {
      conjuncts.add(
          SubqueryAnalyzer.isInSubquery(conjunct)
              ? new SubqueryAnalyzer(this).analyzeIn((SqlCall) conjunct, true)
              : analyzeBoolean(conjunct));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  public Expression analyzeBoolean(SqlNode node) {
    Expression expression = analyzeExpression(node);
    if (expression.type().kind() != TypeKind.BOOLEAN && expression.type().kind() != TypeKind.NULL) {
      throw SqlErrors.createInvalid(node, "A condition must be BOOLEAN, not " + expression.type());
    }
    return context.factory().createCast(expression, DataType.BOOLEAN);
  }

  public Expression analyzeExpression(SqlNode node) {
    GroupKeyMatcher matcher = clause.keyMatcher();
    if (matcher == null) {
      return analyzeSyntax(node);
    }
    return matcher.matchesKey(node)
        ? matcher.analyzeKey(node, this)
        : matcher.recordUnmatched(node, analyzeSyntax(node));
  }

  private Expression analyzeSyntax(SqlNode node) {
    return Expressions.attributeCalls(
        translateSyntax(node), context.source().findSite(SqlErrors.getPosition(node)));
  }

  private Expression translateSyntax(SqlNode node) {
    if (node instanceof SqlIdentifier identifier) {
      return resolveIdentifier(identifier);
    }
    if (node.isA(SqlKind.QUERY)) {
      return new SubqueryAnalyzer(this).analyzeScalar(node);
    }
    if (node instanceof SqlCall call) {
      return new OperatorAnalyzer(this).analyzeOperator(call);
    }
    return switch (Syntax.unwrap(node)) {
      case Syntax.Constant constant -> constant.literal();
      case Syntax.Cast cast -> analyzeCast(cast, node);
      case Syntax.Case cases -> analyzeCase(cases, node);
      case Syntax.FunctionCall call -> new FunctionAnalyzer(this, call, node).analyzeCall();
      case null, default -> throw SqlErrors.createInvalid(node, "An expression is expected");
    };
  }

  public Expression createCall(SqlNode node, String function, Expression... arguments) {
    return createCall(node, function, List.of(arguments));
  }

  public Expression createCall(SqlNode node, String function, List<Expression> arguments) {
    if (arguments.stream().anyMatch(argument -> !argument.type().children().isEmpty())) {
      new JsonFieldOrder(context.namespace(), node).checkCall(function, arguments);
    }
    return SqlErrors.callAt(
        node,
        () ->
            context
                .factory()
                .checkLiterals(
                    context
                        .factory()
                        .createCall(function, arguments, context.source().identifyCall(node))));
  }

  /**
   * Creates a call of the values of {@code operands}. Beside a decimal, an integer counts by its
   * digits only if it is written as a literal; a folded expression counts by its type.
   */
  Expression analyzeCall(SqlNode node, String function, List<SqlNode> operands) {
    List<Expression> arguments = Lists.map(operands, this::analyzeExpression);
    if (arguments.stream().anyMatch(argument -> argument.type().kind() == TypeKind.DECIMAL)) {
      ExpressionFactory factory = context.factory();
      // A literal that repeats a key of grouping sets has become a column.
      List<Expression> written =
          IntStream.range(0, operands.size())
              .mapToObj(
                  i ->
                      Syntax.unwrap(operands.get(i)) instanceof Syntax.Constant constant
                          ? constant.literal()
                          : arguments.get(i))
              .toList();
      List<DataType> types =
          SqlErrors.callAt(node, () -> factory.getFunctions().resolveFunction(function, written))
              .argumentTypes();
      for (int i = 0; i < types.size(); i++) {
        if (types.get(i).kind() == TypeKind.DECIMAL
            && arguments.get(i) instanceof Literal value
            && value.type().isIntegral()
            && !(Syntax.unwrap(operands.get(i)) instanceof Syntax.Constant)) {
          DataType decimal =
              factory.findCommonType(List.of(value.type(), DataType.createDecimal(1, 0)));
          arguments.set(i, factory.createCast(value, decimal));
        } else if (types.get(i).kind() == TypeKind.DECIMAL
            && !arguments.get(i).equals(written.get(i))) {
          arguments.set(i, factory.createCast(arguments.get(i), types.get(i)));
        } else if (types.get(i).kind() == TypeKind.DECIMAL
            && arguments.get(i).type().equals(DataType.STRING)) {
          // Once the integer beside it is a decimal, a string would otherwise merge to DOUBLE.
          arguments.set(i, factory.createCast(arguments.get(i), types.get(i)));
        }
      }
    }
    return createCall(node, function, arguments);
  }

  public Expression createStruct(SqlNode node, List<NamedValue> fields) {
    return createCall(
        node,
        "named_struct",
        Lists.flatMap(
            fields,
            field -> List.of(new Literal(field.name(), DataType.STRING), field.expression())));
  }

  Expression analyzeCast(Syntax.Cast cast, SqlNode node) {
    Expression operand = analyzeExpression(cast.operand());
    checkCast(operand.type(), cast.type(), node);
    if (!cast.type().children().isEmpty()) {
      new JsonFieldOrder(context.namespace(), node).checkConversion(operand, cast.type());
    }
    return cast.nullOnError() && !operand.type().equals(cast.type())
        ? context
            .factory()
            .simplifyExpression(Expressions.createCall("try_cast", cast.type(), operand))
        : context.factory().createCast(operand, cast.type());
  }

  public Expression createCast(Expression operand, DataType type, SqlNode node) {
    checkCast(operand.type(), type, node);
    return context.factory().createCast(operand, type);
  }

  private void checkCast(DataType source, DataType target, SqlNode node) {
    if (!context.factory().getFunctions().canCast(source, target)) {
      boolean isInterval =
          target.kind() == TypeKind.INTERVAL_DAY_TIME
              || target.kind() == TypeKind.INTERVAL_YEAR_MONTH;
      if (isInterval && source.isNumeric() && !source.isFloatingPoint()) {
        throw SqlErrors.createUnsupported(node, "A cast from " + source + " to " + target);
      }
      throw SqlErrors.createInvalid(node, source + " cannot be cast to " + target);
    }
  }

  private Expression analyzeCase(Syntax.Case cases, SqlNode node) {
    return cases.operand() == null
        ? analyzeBranches(cases, null, node)
        : context
            .factory()
            .bindValue(
                analyzeExpression(cases.operand()),
                operand -> analyzeBranches(cases, operand, node));
  }

  private Expression analyzeBranches(
      Syntax.Case cases, @Nullable Expression operand, SqlNode node) {
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < cases.conditions().size(); i++) {
      SqlNode condition = cases.conditions().get(i);
      arguments.add(
          operand == null
              ? analyzeBoolean(condition)
              : createCall(condition, "=", operand, analyzeExpression(condition)));
      arguments.add(analyzeExpression(cases.results().get(i)));
    }
    arguments.add(
        cases.defaultResult() == null
            ? Expressions.createNull(DataType.NULL)
            : analyzeExpression(cases.defaultResult()));
    return createCall(node, "case", arguments);
  }

  private Expression resolveIdentifier(SqlIdentifier identifier) {
    if (identifier.isStar()) {
      throw SqlErrors.createInvalid(identifier, "A star is not allowed here");
    }
    return resolveNames(identifier.names, identifier);
  }

  /**
   * Resolves {@code [qualifier.]column[.field ...]}, in the innermost scope that has the column.
   */
  private Expression resolveNames(List<String> names, SqlNode node) {
    String first = names.getFirst();
    Expression parameter = LambdaScope.getScope(clause).findParameter(first);
    if (parameter != null) {
      return getFields(parameter, names.subList(1, names.size()), node);
    }
    Clause.Aliases aliases = clause.aliases();
    for (Scope level = scope; level != null; level = level.outer()) {
      Scope current = level;
      Expression value =
          names.size() > 1 ? context.resolveColumn(level, first, names.get(1), node) : null;
      if (value != null) {
        return getFields(value, names.subList(2, names.size()), node);
      }
      value =
          aliases.resolveName(
              first,
              () -> Optional.ofNullable(context.resolveColumn(current, null, first, node)),
              node);
      aliases = Clause.INPUT_ONLY;
      if (value != null && (names.size() == 1 || !value.type().children().isEmpty())) {
        return getFields(value, names.subList(1, names.size()), node);
      }
      if (names.size() == 1 && level.outer() != null) {
        // A column of this level would take precedence over an outer one.
        context.addAbsences(names, level.columns());
      }
    }
    if (names.size() == 1 && NILADIC_FUNCTIONS.contains(first.toLowerCase(Locale.ROOT))) {
      return createCall(node, first.toLowerCase(Locale.ROOT));
    }
    if (names.size() > 2 && Frame.isStepId(first)) {
      // The rest starts with an alias, as in df["a.x"].
      return new ExpressionAnalyzer(context, scope.selectStep(first), builder, clause)
          .resolveNames(names.subList(1, names.size()), node);
    }
    Expression file = FileNameTable.findMetadataColumn(names, scope);
    Expression value =
        file != null ? file : context.namespace().variables.readVariable(names, node, this);
    if (value == null) {
      throw scope.createUnknownColumnError(String.join(".", names), node);
    }
    return value;
  }

  Expression getFields(Expression struct, List<String> path, SqlNode node) {
    Expression value = struct;
    for (String name : path) {
      if (value.type().kind() == TypeKind.MAP) {
        value = createCall(node, "get_item", value, new Literal(name, DataType.STRING));
        continue;
      }
      boolean array = value.type().kind() == TypeKind.ARRAY;
      DataType type = array ? value.type().getElementType() : value.type();
      List<Integer> indexes =
          Lists.findIndexes(type.children(), field -> field.name().equalsIgnoreCase(name));
      if (type.kind() != TypeKind.STRUCT || indexes.size() != 1) {
        throw SqlErrors.createInvalid(
            node, "Type %s has no single field '%s'".formatted(value.type(), name));
      }
      int index = indexes.getFirst();
      value =
          array
              ? Expressions.createCall(
                  "get_field",
                  DataType.createArray(type.children().get(index).type()),
                  value,
                  Expressions.createInt(index))
              : Expressions.createFieldAccess(value, index);
    }
    return value;
  }

  /** Returns the fields of a struct, and nothing for another type. */
  public static List<NamedValue> listFields(Expression struct) {
    List<Field> fields =
        struct.type().kind() == TypeKind.STRUCT ? struct.type().children() : List.of();
    return IntStream.range(0, fields.size())
        .mapToObj(
            i -> new NamedValue(fields.get(i).name(), Expressions.createFieldAccess(struct, i)))
        .toList();
  }

  /**
   * Expands {@code *}, {@code table.*} or {@code struct.*}, without the {@code excluded} columns.
   */
  List<NamedValue> expandStar(SqlIdentifier star, List<SqlNode> excluded) {
    List<String> prefix = star.names.subList(0, star.names.size() - 1);
    String qualifier = prefix.isEmpty() ? null : String.join(".", prefix);
    List<NamedColumn> columns = scope.expandStar(qualifier, star);
    List<NamedValue> values =
        Lists.map(columns, column -> new NamedValue(column.name(), column.column()));
    if (values.isEmpty() && qualifier != null) {
      values.addAll(listFields(resolveNames(prefix, star)));
    }
    for (SqlNode node : excluded) {
      boolean removed;
      if (node instanceof SqlIdentifier name && name.isSimple()) {
        removed = values.removeIf(value -> value.name().equalsIgnoreCase(name.getSimple()));
      } else {
        Expression column = analyzeExpression(node);
        removed = values.removeIf(value -> value.expression().equals(column));
      }
      if (!removed) {
        throw SqlErrors.createInvalid(node, "EXCEPT names a column that the star does not select");
      }
    }
    if (values.isEmpty()) {
      throw SqlErrors.createInvalid(star, "The star selects no column");
    }
    if (!excluded.isEmpty()) {
      Set<Expression> selected = Set.copyOf(Lists.map(values, NamedValue::expression));
      context.addOmissions(Lists.filter(columns, column -> !selected.contains(column.column())));
    }
    return values;
  }
}
