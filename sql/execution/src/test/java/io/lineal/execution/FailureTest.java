package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.support.TestStage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link TestStage} also checks that a failed batch leaves no memory, input or file behind. */
class FailureTest {
  private static final List<DataType> ONE_BIGINT = List.of(DataType.BIGINT);
  private static final PlanNode SORT =
      new PlanNode.Sort(
          new PlanNode.Range(0, 1, 30_000, ONE_BIGINT),
          List.of(new SortKey(0, true, true)),
          ONE_BIGINT);

  @TempDir Path directory;

  /** F26. */
  @Test
  void exceptionAtAnyPointOfASpillingSortFailsTheBatch() {
    AtomicInteger checkCount = new AtomicInteger();
    new TestStage(directory)
        .setBudget(0)
        .setCancellationCheck(checkCount::incrementAndGet)
        .run(SORT);
    assertThat(checkCount.get()).isGreaterThan(20);

    for (int i = 0; i < checkCount.get(); i++) {
      AtomicInteger remainingChecks = new AtomicInteger(i);
      LinealException failure = new LinealException(ErrorCode.CANCELLED, "Cancelled at check " + i);
      TestStage stage =
          new TestStage(directory)
              .setBudget(0)
              .setCancellationCheck(
                  () -> {
                    if (remainingChecks.getAndDecrement() == 0) {
                      throw failure;
                    }
                  });
      assertThatThrownBy(() -> stage.run(SORT)).isSameAs(failure);
    }
  }

  @Test
  void unwritableSpillDirectoryIsAFailedWrite() throws IOException {
    TestStage stage = new TestStage(Files.createFile(directory.resolve("file"))).setBudget(0);

    assertThatThrownBy(() -> stage.run(SORT))
        .hasMessageContaining("Cannot write")
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FULL));
  }

  enum Damage {
    TRUNCATE,
    ZERO,
    OVERWRITE,
    DELETE
  }

  @ParameterizedTest
  @EnumSource
  void damagedSpillFileIsDiskFailed(Damage damage) {
    TestStage stage =
        new TestStage(directory).setBudget(0).setCancellationCheck(() -> damageFirstRun(damage));

    assertThatThrownBy(() -> stage.run(SORT))
        .hasMessageContaining("Cannot read spill file")
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FAILED));
  }

  /** A link to itself makes the same call fail as exhausted descriptors do. */
  @Test
  void spillFileThatCannotBeReopenedIsNotDiskFailed() {
    TestStage stage =
        new TestStage(directory).setBudget(0).setCancellationCheck(this::replaceFirstRunByALink);

    assertThatThrownBy(() -> stage.run(SORT))
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FULL));
  }

  private void replaceFirstRunByALink() {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(path -> path.endsWith("spill-0")).toList()) {
        Files.delete(path);
        Files.createSymbolicLink(path, path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void damageFirstRun(Damage damage) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(path -> path.endsWith("spill-0")).toList()) {
        byte[] bytes = Files.readAllBytes(path);
        switch (damage) {
          case TRUNCATE -> Files.write(path, Arrays.copyOf(bytes, bytes.length / 2));
          case ZERO -> Files.write(path, new byte[bytes.length]);
          case OVERWRITE -> {
            Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 4, (byte) 0x5a);
            Files.write(path, bytes);
          }
          case DELETE -> Files.delete(path);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
