package io.lineal.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/** Keeps {@code bin/test} from splitting a class, whose {@code @AfterAll} checks all its tests. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag(SingleJvm.TAG)
public @interface SingleJvm {
  String TAG = "single-jvm";
}
