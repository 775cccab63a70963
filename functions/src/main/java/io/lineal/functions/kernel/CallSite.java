package io.lineal.functions.kernel;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.LetNode;
import io.lineal.functions.expression.Node;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One call in a compiled expression, from which a function builds its node or kernel.
 *
 * @param arguments already cast to the function's parameter types
 * @param nodes the compiled arguments
 * @param nullOnError whether a failing row gives NULL, as in the {@code try_} variants
 */
public record CallSite(
    String name,
    List<Expression> arguments,
    List<Node> nodes,
    DataType resultType,
    Functions.Environment environment,
    boolean nullOnError,
    CompilationContext context) {
  public int getArgumentCount() {
    return arguments.size();
  }

  public DataType getType(int argument) {
    return arguments.get(argument).type();
  }

  public Node getNode(int argument) {
    return nodes.get(argument);
  }

  public boolean isConstant(int argument) {
    return nodes.get(argument) instanceof ConstantNode;
  }

  /** Returns a node that evaluates an argument once, for a body that reads it several times. */
  public Node shareArgument(int argument, UnaryOperator<Node> bodyFactory) {
    int slot = context.allocateSlot();
    return new LetNode(slot, getNode(argument), bodyFactory.apply(frame -> frame.getSlot(slot)));
  }

  /** Returns the site of a helper call on the first {@code count} arguments. */
  public CallSite selectArguments(int count, DataType newResultType) {
    return new CallSite(
        name,
        arguments.subList(0, count),
        nodes.subList(0, count),
        newResultType,
        environment,
        nullOnError,
        context);
  }
}
