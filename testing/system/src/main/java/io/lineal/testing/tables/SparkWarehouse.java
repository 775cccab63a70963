package io.lineal.testing.tables;

import io.lineal.testing.process.SparkLauncher;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spark with an Iceberg catalog, in a child process that runs {@code IcebergShell.java}. */
final class SparkWarehouse implements AutoCloseable {

  private final Process process;
  private final ObjectOutputStream requests;
  private final ObjectInputStream responses;

  /** The sorted rows of a statement, or its error. */
  record Result(List<?> rows, @Nullable String error) {}

  SparkWarehouse(Path directory, String warehouseUri) throws IOException {
    this(
        SparkLauncher.startProgram(
            directory,
            SparkLauncher.installJars("iceberg"),
            List.of(
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m",
                "-Duser.timezone=UTC"),
            "IcebergShell.java",
            warehouseUri));
  }

  SparkWarehouse(Process process) throws IOException {
    this.process = process;
    requests = new ObjectOutputStream(process.getOutputStream());
    responses = new ObjectInputStream(process.getInputStream());
  }

  Result runStatement(String sql) {
    try {
      requests.writeObject(sql);
      requests.flush();
      Object response = responses.readObject();
      return response instanceof List<?> rows
          ? new Result(rows, null)
          : new Result(List.of(), response.toString());
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("Spark did not answer " + sql, e);
    }
  }

  /** Runs a statement that must succeed. */
  List<?> readRows(String sql) {
    Result result = runStatement(sql);
    if (result.error() != null) {
      throw new AssertionError("Spark failed on " + sql + ": " + result.error());
    }
    return result.rows();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
