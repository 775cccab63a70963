package io.lineal.functions.user;

import io.lineal.core.plan.Determinism;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a public static method of a job's jar a scalar SQL function. Many threads call it at once.
 * Methods with the same SQL name are overloads. See docs/reference/functions.md for the Java types.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface UserFunction {
  /** The SQL name, which is case-insensitive. By default it is the method's name. */
  String name() default "";

  /** Declare DETERMINISTIC only if equal arguments give equal results in every process. */
  Determinism determinism() default Determinism.RANDOM;

  /** By default a NULL argument gives NULL without a call. */
  boolean acceptsNulls() default false;
}
