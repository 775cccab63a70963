package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The quick part of {@code bin/spark-differential}: a few argument types for every template. */
@Slow
class SparkExpressionTest {
  private static final long SEED = 1;
  private static final int SAMPLE_COUNT = 2;
  private static final int THREAD_COUNT = 2;

  @Test
  void everyTemplateMatchesSparkOrIsRefused(@TempDir Path directory) throws IOException {
    List<ExpressionTemplate> templates = ExpressionTemplate.listTemplates();
    try (SparkDifferential differential = new SparkDifferential(directory)) {
      SparkExpressionRun run = new SparkExpressionRun(differential, SEED, SAMPLE_COUNT);
      run.compareTemplates(templates, THREAD_COUNT);

      assertThat(run.getUnexplained()).isEmpty();
      // Refusing every call would leave no difference either.
      assertThat(run.getConfirmedTemplates()).hasSizeGreaterThan(templates.size() * 3 / 4);
    }
  }
}
