package io.lineal.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a class that starts {@code bin/lineal}, and so gets more cores and memory. It is implied in
 * the subpackages of {@code io.lineal.testing} other than {@code sql}.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag(ProcessTest.TAG)
public @interface ProcessTest {
  String TAG = "process";
}
