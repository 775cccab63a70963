package io.lineal.benchmarks.kernels;

import io.lineal.core.codec.PageCodec;
import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.ScalarEvaluator;
import io.lineal.functions.kernel.Environment;
import io.lineal.functions.user.UserFunction;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;

/**
 * Compares the CPU time of Java user functions in this JVM and in a child JVM, which gets each page
 * through a pipe. See journal/python-functions.md.
 */
public final class ProcessBoundaryBenchmark {
  private static final int PAGE_COUNT = 10_000;

  private ProcessBoundaryBenchmark() {}

  @UserFunction(name = "scale_number")
  public static long scaleNumber(long value) {
    return value * 31;
  }

  @UserFunction(name = "cut_prefix")
  public static String cutPrefix(String url) {
    return url.substring(0, url.indexOf('?'));
  }

  /** With arguments, it is the child. */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length > 0) {
      servePages(compileCall(Path.of(arguments[0]), arguments[1]));
      return;
    }
    Path jar = Files.createTempFile("functions", ".jar");
    String entry = ProcessBoundaryBenchmark.class.getName().replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
        InputStream input = ProcessBoundaryBenchmark.class.getResourceAsStream("/" + entry)) {
      output.putNextEntry(new JarEntry(entry));
      input.transferTo(output);
    }
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      for (String name : List.of("scale_number", "cut_prefix")) {
        DataType type = getType(name);
        List<Object> values =
            Stream.<Object>generate(
                    () ->
                        type.isIntegral()
                            ? random.nextLong()
                            : "https://shop.example.com/products/%x?campaign=%x"
                                .formatted(random.nextInt(), random.nextLong()))
                .limit(Page.TARGET_ROW_COUNT)
                .toList();
        compareProcesses(
            jar,
            name,
            new Page(values.size(), new Column[] {JavaValues.createColumn(type, values)}));
      }
    }
    Files.delete(jar);
  }

  private static void compareProcesses(Path jar, String name, Page page) throws IOException {
    ScalarEvaluator call = compileCall(jar, name);
    double rowCount = (double) PAGE_COUNT * page.rowCount();
    long startCpuNanos = readCpuNanos(ProcessHandle.current());
    for (int i = 0; i < PAGE_COUNT; i++) {
      call.evaluate(page);
    }
    long localNanos = readCpuNanos(ProcessHandle.current()) - startCpuNanos;

    long startNanos = System.nanoTime();
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ProcessBoundaryBenchmark.class.getName(),
                jar.toString(),
                name)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (DataOutputStream output = new DataOutputStream(child.getOutputStream());
        DataInputStream input = new DataInputStream(child.getInputStream())) {
      writePage(page, output);
      readPage(input);
      long firstPageMillis = (System.nanoTime() - startNanos) / 1_000_000;
      long childStartCpuNanos = readCpuNanos(child.toHandle());
      startCpuNanos = readCpuNanos(ProcessHandle.current()) + childStartCpuNanos;
      for (int i = 0; i < PAGE_COUNT; i++) {
        writePage(page, output);
        readPage(input);
      }
      long remoteNanos =
          readCpuNanos(ProcessHandle.current()) + readCpuNanos(child.toHandle()) - startCpuNanos;
      System.out.printf(
          "%s: %.0f CPU ns per row here, %.0f in a child, which starts in %d ms and %d CPU ms%n",
          name,
          localNanos / rowCount,
          remoteNanos / rowCount,
          firstPageMillis,
          childStartCpuNanos / 1_000_000);
    }
  }

  private static void servePages(ScalarEvaluator call) throws IOException {
    DataInputStream input = new DataInputStream(System.in);
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(System.out));
    try {
      while (true) {
        Page page = readPage(input);
        writePage(page.selectColumns(List.of()).appendColumns(call.evaluate(page)), output);
      }
    } catch (EOFException _) {
      // The parent has finished.
    }
  }

  private static DataType getType(String name) {
    return name.equals("scale_number") ? DataType.BIGINT : DataType.STRING;
  }

  private static ScalarEvaluator compileCall(Path jar, String name) {
    DataType type = getType(name);
    return FunctionRegistry.create(List.of(jar))
        .compileExpression(
            new Expression.Call(name, List.of(new Expression.ColumnReference(0, type)), type, null),
            new Environment(ZoneOffset.UTC, 0, 0));
  }

  private static void writePage(Page page, DataOutputStream output) throws IOException {
    byte[] frame = PageCodec.encodePage(page);
    output.writeInt(frame.length);
    output.write(frame);
    output.flush();
  }

  private static Page readPage(DataInputStream input) throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return PageCodec.decodePage(frame, 0, frame.length);
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
