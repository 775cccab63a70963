package io.lineal.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Describes the open bug that an {@code @ExpectedToFail} test reproduces, as a row of
 * docs/reference/known-issues.md. The texts are Markdown in string literals, with links relative to
 * that page. {@code bin/test KnownIssuesTest -Dupdate.docs} regenerates the page.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.SOURCE)
public @interface KnownIssue {
  Category category();

  String trigger();

  String effect();

  /** What Spark with Iceberg does. Only a {@code PROTOCOL_LIMIT} has it. */
  String spark() default "";

  /** The sections of the page. The README repeats the first two. */
  enum Category {
    LOST_DATA,
    WRONG_RESULT,
    /** Another writer acts within one request, and no precondition can express that. */
    PROTOCOL_LIMIT,
    FAILURE,
    SLOW_RECOVERY,
    STRAY_FILES
  }

  /** Marks a further reproduction of the issue on the named method of the same class. */
  @Target(ElementType.METHOD)
  @Retention(RetentionPolicy.SOURCE)
  @interface SameAs {
    String value();
  }
}
