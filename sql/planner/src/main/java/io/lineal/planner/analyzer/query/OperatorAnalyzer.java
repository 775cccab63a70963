package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlLikeOperator;

/** Converts prefix, infix and postfix operators to function calls. */
record OperatorAnalyzer(ExpressionAnalyzer analyzer) {
  /** Returns the operands of a chain of one operator, without recursion. */
  static List<SqlNode> flattenOperands(SqlNode node, SqlKind kind) {
    List<SqlNode> operands = new ArrayList<>();
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(node));
    while (!pending.isEmpty()) {
      SqlNode next = pending.pop();
      if (next.getKind() == kind) {
        ((SqlCall) next).getOperandList().reversed().forEach(pending::push);
      } else {
        operands.add(next);
      }
    }
    return operands;
  }

  Expression analyzeOperator(SqlCall call) {
    return switch (call.getKind()) {
      case AND ->
          Expressions.combineConjuncts(
              Lists.map(flattenOperands(call, SqlKind.AND), analyzer::analyzeBoolean));
      case OR ->
          Expressions.combineDisjuncts(
              Lists.map(flattenOperands(call, SqlKind.OR), analyzer::analyzeBoolean));
      case NOT -> negateOperand(analyzer.analyzeBoolean(call.operand(0)));
      case EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          PLUS,
          MINUS,
          TIMES,
          DIVIDE,
          MOD,
          OTHER ->
          callFunction(call, call.getOperator().getName());
      case NOT_EQUALS -> callFunction(call, "<>");
      case IS_NOT_DISTINCT_FROM -> callFunction(call, "<=>");
      case IS_DISTINCT_FROM -> negateOperand(callFunction(call, "<=>"));
      case IS_NULL -> callFunction(call, "is_null");
      case IS_NOT_NULL -> callFunction(call, "is_not_null");
      case IS_TRUE -> testTruth(call, Expressions.TRUE);
      case IS_FALSE -> testTruth(call, Expressions.FALSE);
      case IS_NOT_TRUE -> negateOperand(testTruth(call, Expressions.TRUE));
      case IS_NOT_FALSE -> negateOperand(testTruth(call, Expressions.FALSE));
      case PLUS_PREFIX -> {
        Expression operand = analyzer.analyzeExpression(call.operand(0));
        yield operand.type().isNumeric() || TypeCoercion.isInterval(operand.type())
            ? operand
            : analyzer.createCall(call, "positive", operand);
      }
      case MINUS_PREFIX -> callFunction(call, "negate");
      case BETWEEN -> analyzeBetween(call);
      case LIKE, RLIKE -> analyzeLike(call);
      case IN, NOT_IN -> analyzeIn(call);
      case EXISTS -> new SubqueryAnalyzer(analyzer).analyzeExists(call.operand(0));
      case ITEM -> analyzeSubscript(call);
      case DOT -> analyzeField(call);
      case ROW -> StructAnalyzer.analyzeStruct(call, call.getOperandList(), analyzer);
      default ->
          throw SqlErrors.createUnsupported(call, "Operator " + call.getOperator().getName());
    };
  }

  private Expression callFunction(SqlCall call, String function) {
    return analyzer.analyzeCall(call, function, call.getOperandList());
  }

  private Expression negateOperand(Expression operand) {
    return analyzer.context().factory().createCall("not", operand);
  }

  private Expression testTruth(SqlCall call, Literal value) {
    return analyzer.createCall(call, "<=>", analyzer.analyzeBoolean(call.operand(0)), value);
  }

  /** Analyzes the operand of an operator that expands to several comparisons. */
  private Expression analyzeSharedOperand(SqlNode node) {
    Expression value = analyzer.analyzeExpression(node);
    GroupKeyMatcher matcher = analyzer.clause().keyMatcher();
    // With a column of its own, no comparison is mistaken for another key of the grouping sets.
    return matcher != null
            && matcher.matchesNullableKey(node)
            && LambdaScope.getScope(analyzer.clause()).parameters().isEmpty()
        ? analyzer.builder().deferColumn(value)
        : value;
  }

  private Expression bindOperand(SqlNode node, UnaryOperator<Expression> body) {
    return analyzer.context().factory().bindValue(analyzeSharedOperand(node), body);
  }

  private Expression analyzeBetween(SqlCall call) {
    Expression inside =
        bindOperand(
            call.operand(0),
            value ->
                Expressions.createPredicate(
                    "and",
                    analyzer.createCall(
                        call, ">=", value, analyzer.analyzeExpression(call.operand(1))),
                    analyzer.createCall(
                        call, "<=", value, analyzer.analyzeExpression(call.operand(2)))));
    return ((SqlBetweenOperator) call.getOperator()).isNegated() ? negateOperand(inside) : inside;
  }

  private Expression analyzeLike(SqlCall call) {
    SqlLikeOperator operator = (SqlLikeOperator) call.getOperator();
    String function =
        call.getKind() == SqlKind.RLIKE ? "rlike" : operator.isCaseSensitive() ? "like" : "ilike";
    UnaryOperator<Expression> applyNegation =
        match -> operator.isNegated() ? negateOperand(match) : match;
    if (!(Syntax.unwrap(call.operand(1)) instanceof Syntax.FunctionCall quantifier)
        || !Set.of("any", "some", "all").contains(quantifier.name())) {
      return applyNegation.apply(callFunction(call, function));
    }
    if (quantifier.arguments().isEmpty() || !quantifier.isPlain() || call.operandCount() > 2) {
      throw SqlErrors.createInvalid(
          call, "LIKE with ANY or ALL takes at least one pattern and no ESCAPE or other modifier");
    }
    return bindOperand(
        call.operand(0),
        value -> {
          List<Expression> matches =
              Lists.map(
                  quantifier.arguments(),
                  pattern ->
                      applyNegation.apply(
                          analyzer.createCall(
                              call, function, value, analyzer.analyzeExpression(pattern))));
          return quantifier.name().equals("all")
              ? Expressions.combineConjuncts(matches)
              : Expressions.combineDisjuncts(matches);
        });
  }

  private Expression analyzeIn(SqlCall call) {
    if (!(call.operand(1) instanceof SqlNodeList candidates)) {
      if (call.operand(1) instanceof SqlCall right
          && right.getOperator() instanceof SqlBinaryOperator
          && !right.isA(SqlKind.QUERY)) {
        throw SqlErrors.createInvalid(call, "An IN predicate needs parentheses to be an operand");
      }
      return new SubqueryAnalyzer(analyzer).analyzeIn(call, false);
    }
    SqlNode value = call.operand(0);
    Expression member =
        value.getKind() == SqlKind.ROW
            ? analyzeRowIn((SqlCall) value, candidates)
            : analyzer.createCall(
                call,
                "in",
                Lists.map(Lists.concat(List.of(value), candidates), analyzer::analyzeExpression));
    return call.getKind() == SqlKind.NOT_IN ? negateOperand(member) : member;
  }

  private Expression analyzeRowIn(SqlCall row, SqlNodeList candidates) {
    return analyzer
        .context()
        .factory()
        .bindValues(
            Lists.map(row.getOperandList(), this::analyzeSharedOperand),
            values -> matchRows(values, candidates));
  }

  private Expression matchRows(List<Expression> values, SqlNodeList candidates) {
    List<Expression> matches = new ArrayList<>();
    for (SqlNode node : candidates) {
      if (!(node instanceof SqlCall candidate)
          || node.getKind() != SqlKind.ROW
          || candidate.operandCount() != values.size()) {
        throw SqlErrors.createInvalid(node, "IN needs a row of " + values.size() + " values");
      }
      matches.add(
          Expressions.combineConjuncts(
              IntStream.range(0, values.size())
                  .mapToObj(
                      i ->
                          matchField(
                              node,
                              values.get(i),
                              analyzer.analyzeExpression(candidate.operand(i))))
                  .toList()));
    }
    return Expressions.combineDisjuncts(matches);
  }

  /**
   * Rows compare as structs, in which NULL equals NULL. An equality with a literal can prune files.
   */
  private Expression matchField(SqlNode node, Expression value, Expression candidate) {
    // Spark refuses fields of different types, and rounding could match unequal numbers.
    if (TypeCoercion.roundsInComparison(value, candidate)) {
      throw SqlErrors.createInvalid(
          node,
          "IN would round a field to compare %s with %s; cast both to one type"
              .formatted(value.type(), candidate.type()));
    }
    return candidate instanceof Literal && !Expressions.isNull(candidate)
        ? Expressions.createPredicate(
            "and",
            analyzer.createCall(node, "=", value, candidate),
            analyzer.createCall(node, "is_not_null", value))
        : analyzer.createCall(node, "<=>", value, candidate);
  }

  private Expression analyzeSubscript(SqlCall call) {
    Expression container = analyzer.analyzeExpression(call.operand(0));
    Expression subscript = analyzer.analyzeExpression(call.operand(1));
    boolean hasFields =
        container.type().kind() == TypeKind.STRUCT
            || (container.type().kind() == TypeKind.ARRAY
                && container.type().getElementType().kind() == TypeKind.STRUCT
                && subscript.type().kind() == TypeKind.STRING);
    return hasFields && subscript instanceof Literal name
        ? analyzer.getFields(container, List.of(String.valueOf(name.value())), call)
        : analyzer.createCall(call, "get_item", container, subscript);
  }

  private Expression analyzeField(SqlCall call) {
    if (!(call.operand(1) instanceof SqlIdentifier field)) {
      throw SqlErrors.createUnsupported(call, "A qualified function name");
    }
    return analyzer.getFields(analyzer.analyzeExpression(call.operand(0)), field.names, call);
  }
}
