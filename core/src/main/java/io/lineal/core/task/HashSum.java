package io.lineal.core.task;

/**
 * The sum of 128-bit hashes, in two independent halves. A stage's sum is zero if each hash that one
 * task added was subtracted by some task. See {@code PlanNode.DuplicateCheck}.
 */
public record HashSum(long first, long second) {
  public static final HashSum ZERO = new HashSum(0, 0);

  public HashSum add(HashSum other) {
    return new HashSum(first + other.first, second + other.second);
  }

  public HashSum negate() {
    return new HashSum(-first, -second);
  }
}
