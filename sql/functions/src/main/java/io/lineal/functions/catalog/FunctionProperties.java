package io.lineal.functions.catalog;

import io.lineal.core.plan.Determinism;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the planner may assume about an overload. Every overload states its determinism and when it
 * fails. A trait only permits an optimization, so omitting one never changes a result.
 */
public record FunctionProperties(Determinism determinism, Failure failure, Set<Trait> traits) {
  /** The arguments for which a call can fail, apart from a result that exceeds the memory limit. */
  public enum Failure {
    NEVER,
    /** A malformed argument after the first, which in a literal is an error in the query. */
    ON_MALFORMED_PATTERN,
    /** An overflow, which a floating-point result does not have. */
    ON_OVERFLOW,
    /** A last argument of zero, or, in {@code pmod}, a negative one. */
    ON_ZERO_DIVISOR,
    ON_ZERO_DIVISOR_OR_OVERFLOW,
    ON_ANY_ARGUMENT
  }

  public enum Trait {
    /** Any NULL argument gives NULL. {@link Overload} adds it for a kernel that skips nulls. */
    PROPAGATES_NULL,
    /** A NULL first argument gives NULL. */
    PROPAGATES_FIRST_NULL,
    /** As in Spark, an error in an argument is raised although an earlier argument is NULL. */
    EVALUATES_ALL_ARGUMENTS,
    /** As in Spark, a NULL hides only the errors of later arguments, even if it is a literal. */
    EVALUATES_ARGUMENTS_IN_ORDER,
    /** As in Spark, a NULL hides only the errors of earlier arguments. */
    EVALUATES_LAST_ARGUMENT_FIRST,
    /** A call that exists for its error, so later conjuncts must not hide rows from it. */
    ASSERTS,
    /** A cheap predicate that agrees on arguments that compare equal, such as 0.0 and -0.0. */
    COMPARES_VALUES,
    /** The second argument sets the size of the result, so a page is evaluated in slices. */
    EXPANDS_INPUT,
    /** An aggregate on which DISTINCT has no effect. */
    IGNORES_DUPLICATES,
    /** An aggregate that gives a group's result when applied to the results of its parts. */
    COMBINES_WITH_ITSELF,
    /** An aggregate whose result for a group is the sum of the results of its parts. */
    COMBINES_WITH_SUM
  }

  /** Deterministic, and accepts all arguments. */
  public static final FunctionProperties TOTAL = createDeterministic(Failure.NEVER);

  /** Deterministic, and may fail. This is the safe choice for a deterministic function. */
  public static final FunctionProperties FALLIBLE = createDeterministic(Failure.ON_ANY_ARGUMENT);

  public static final FunctionProperties FAILS_ON_PATTERN =
      createDeterministic(Failure.ON_MALFORMED_PATTERN);
  public static final FunctionProperties FAILS_ON_OVERFLOW =
      createDeterministic(Failure.ON_OVERFLOW);
  public static final FunctionProperties REMAINDER = createDeterministic(Failure.ON_ZERO_DIVISOR);
  public static final FunctionProperties DIVISION =
      createDeterministic(Failure.ON_ZERO_DIVISOR_OR_OVERFLOW);
  public static final FunctionProperties EXPANDING = FALLIBLE.with(Trait.EXPANDS_INPUT);
  public static final FunctionProperties COMPARISON = TOTAL.with(Trait.COMPARES_VALUES);
  public static final FunctionProperties STRICT_COMPARISON = COMPARISON.with(Trait.PROPAGATES_NULL);

  /** Gives another value on each call or in each run. */
  public static final FunctionProperties VOLATILE =
      new FunctionProperties(Determinism.RANDOM, Failure.NEVER, Set.of());

  /** Returns the properties of a function of which only the determinism is known. */
  public static FunctionProperties createFallible(Determinism determinism) {
    return new FunctionProperties(determinism, Failure.ON_ANY_ARGUMENT, Set.of());
  }

  private static FunctionProperties createDeterministic(Failure failure) {
    return new FunctionProperties(Determinism.DETERMINISTIC, failure, Set.of());
  }

  public FunctionProperties with(Trait... addedTraits) {
    Set<Trait> union = EnumSet.noneOf(Trait.class);
    union.addAll(traits);
    union.addAll(List.of(addedTraits));
    return new FunctionProperties(determinism, failure, union);
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  /** A {@code try_} variant absorbs arithmetic errors, but not always a malformed argument. */
  FunctionProperties toTryVariant() {
    return new FunctionProperties(
        determinism,
        failure == Failure.ON_ANY_ARGUMENT || failure == Failure.ON_MALFORMED_PATTERN
            ? failure
            : Failure.NEVER,
        traits.stream()
            // A part that overflows gives NULL, which the combining aggregate would skip.
            .filter(
                trait -> trait != Trait.COMBINES_WITH_ITSELF && trait != Trait.COMBINES_WITH_SUM)
            .collect(Collectors.toSet()));
  }
}
