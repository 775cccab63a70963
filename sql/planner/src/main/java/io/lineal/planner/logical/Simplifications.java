package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Local identities that hold in three-valued logic. None of them copies an operand, or drops a
 * volatile one that would be evaluated, such as a call of {@code raise_error}.
 */
final class Simplifications {
  private static final Map<String, String> NEGATIONS =
      Map.of(
          "=",
          "<>",
          "<>",
          "=",
          "<",
          ">=",
          ">=",
          "<",
          ">",
          "<=",
          "<=",
          ">",
          "is_null",
          "is_not_null",
          "is_not_null",
          "is_null");
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private Simplifications() {}

  /** Simplifies a call whose arguments are already simplified. */
  static Expression simplifyCall(Call call) {
    List<Expression> arguments = call.arguments();
    if (COMPARISONS.contains(call.function())
        && arguments.stream().anyMatch(Expressions::isNull)
        && !Expressions.isVolatile(call)) {
      return Expressions.createNull(DataType.BOOLEAN);
    }
    return switch (call.function()) {
      case "and" -> simplifyConnective(call, Expressions.TRUE, Expressions.FALSE);
      case "or" -> simplifyConnective(call, Expressions.FALSE, Expressions.TRUE);
      case "not" -> negatePredicate(arguments.getFirst());
      case "case" -> simplifyCase(call);
      case "coalesce" -> simplifyCoalesce(call);
      default -> call;
    };
  }

  private static Expression simplifyConnective(Call call, Literal neutral, Literal dominant) {
    List<Expression> operands = Lists.filter(call.arguments(), operand -> !operand.equals(neutral));
    int index = operands.indexOf(dominant);
    if (index >= 0 && operands.subList(0, index).stream().noneMatch(Expressions::isVolatile)) {
      return dominant;
    }
    return switch (operands.size()) {
      case 0 -> neutral;
      case 1 -> operands.getFirst();
      default -> new Call(call.function(), operands, call.type(), null);
    };
  }

  private static Expression negatePredicate(Expression operand) {
    if (operand instanceof Call call && call.callId() == null) {
      List<Expression> arguments = call.arguments();
      String negation = NEGATIONS.get(call.function());
      if (negation != null) {
        return new Call(negation, arguments, DataType.BOOLEAN, null);
      }
      if (call.function().equals("not")) {
        return arguments.getFirst();
      }
      if (call.function().equals("and") || call.function().equals("or")) {
        String dual = call.function().equals("and") ? "or" : "and";
        return new Call(
            dual, Lists.map(arguments, Simplifications::negatePredicate), DataType.BOOLEAN, null);
      }
    }
    return Expressions.createPredicate("not", operand);
  }

  private static Expression simplifyCase(Call call) {
    List<Expression> arguments = call.arguments();
    List<Expression> kept = new ArrayList<>();
    Expression defaultResult = arguments.getLast();
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      if (arguments.get(i).equals(Expressions.TRUE)) {
        defaultResult = arguments.get(i + 1);
        break;
      }
      if (!(arguments.get(i) instanceof Literal)) {
        kept.addAll(arguments.subList(i, i + 2));
      }
    }
    return kept.isEmpty()
        ? defaultResult
        : new Call("case", Lists.append(kept, defaultResult), call.type(), null);
  }

  private static Expression simplifyCoalesce(Call call) {
    List<Expression> candidates =
        Lists.filter(call.arguments(), value -> !Expressions.isNull(value));
    if (candidates.isEmpty()) {
      return Expressions.createNull(call.type());
    }
    return candidates.size() == 1 || candidates.getFirst() instanceof Literal
        ? candidates.getFirst()
        : new Call("coalesce", candidates, call.type(), null);
  }
}
