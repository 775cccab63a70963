package io.lineal.functions.user;

import static io.lineal.functions.TestExpressions.ENVIRONMENT;
import static io.lineal.functions.TestExpressions.createPage;
import static io.lineal.functions.TestExpressions.getValues;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Determinism;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.functions.ScalarEvaluator;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles real jars, whose classes are not on the test's class path. */
class UserFunctionTest {
  @TempDir Path directory;

  @Test
  void callsAnnotatedMethods() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction(name = "Twice", determinism = Determinism.DETERMINISTIC) public static long f(long x) { return 2 * x; }
        @UserFunction(name = "twice") public static double g(double x) { return 2 * x; }
        @UserFunction(acceptsNulls = true) public static String describe(Integer x) { return "<" + x + ">"; }
        @UserFunction public static List<BigDecimal> quarters(List<Integer> x) { return x.stream().map(i -> BigDecimal.valueOf(i / 4.0)).toList(); }
        @UserFunction public static int fail(String x) { throw new IllegalStateException("no " + x); }
        """);
    assertThat(evaluateCall(functions, "TWICE(21)")).isEqualTo(42L);
    assertThat(evaluateCall(functions, "twice(0.25)")).isEqualTo(0.5);
    assertThat(evaluateCall(functions, "twice(NULL)")).isNull();
    assertThat(evaluateCall(functions, "describe(NULL)")).isEqualTo("<null>");
    assertThat(evaluateCall(functions, "quarters(array(1))"))
        .isEqualTo(List.of(new BigDecimal("0.250000000000000000")));
    assertThat(functions.resolveFunction("twice", List.of(parseExpression("1"))).determinism())
        .isEqualTo(Determinism.DETERMINISTIC);
    assertThat(functions.resolveFunction("describe", List.of(parseExpression("1"))).determinism())
        .isEqualTo(Determinism.RANDOM);
    assertThatThrownBy(() -> evaluateCall(functions, "fail('luck')"))
        .hasMessage("User function fail('luck') threw java.lang.IllegalStateException: no luck")
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.USER_FUNCTION_FAILED));
  }

  @Test
  void widensAnIntegerToTheNarrowestOverload() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction public static String f(int x) { return "int"; }
        @UserFunction public static String f(long x) { return "long"; }
        @UserFunction public static String f(double x) { return "double"; }
        @UserFunction public static String g(short x, String y) { return "short"; }
        @UserFunction public static String g(int x, String y) { return "int"; }
        @UserFunction public static String g(long x, String y) { return "long"; }
        @UserFunction(name = "f") public static String ints(List<Integer> x) { return "int"; }
        @UserFunction(name = "f") public static String longs(List<Long> x) { return "long"; }
        """);

    for (String call : List.of("f(CAST(1 AS SMALLINT))", "f(1)", "f(array(CAST(1 AS TINYINT)))")) {
      assertThat(evaluateCall(functions, call)).as(call).isEqualTo("int");
    }
    assertThat(evaluateCall(functions, "g(CAST(1 AS TINYINT), 2)")).isEqualTo("short");
    assertThat(evaluateCall(functions, "f(CAST(1 AS BIGINT))")).isEqualTo("long");
    assertThat(evaluateCall(functions, "g('5000000000', 'a')")).isEqualTo("long");
  }

  @Test
  void selectsAnOverloadThatKeepsTheDigits() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction public static String f(BigDecimal x) { return "decimal"; }
        @UserFunction public static String f(double x) { return "double"; }
        @UserFunction(name = "f") public static String decimals(List<BigDecimal> x) { return "decimal"; }
        @UserFunction(name = "f") public static String doubles(List<Double> x) { return "double"; }
        @UserFunction public static String g(BigDecimal x) { return "decimal"; }
        @UserFunction public static String g(long x) { return "long"; }
        """);

    for (String call : List.of("f(%s)", "f(array(%s))", "g(%s)", "g(CAST(%s AS DOUBLE))")) {
      assertThat(evaluateCall(functions, call.formatted("CAST(1.5 AS DECIMAL(28,3))")))
          .as(call)
          .isEqualTo("decimal");
    }
    assertThat(evaluateCall(functions, "f(CAST(1.5 AS DOUBLE))")).isEqualTo("double");
    assertThat(evaluateCall(functions, "g(1)")).isEqualTo("long");
  }

  @Test
  void passesADecimalWithOver20IntegerDigits() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction public static String f(BigDecimal x) { return x.toPlainString(); }
        @UserFunction public static String f(double x) { return "double"; }
        @UserFunction public static String g(List<BigDecimal> x) { return f(x.getFirst()); }
        """);

    for (String call : List.of("f(%s)", "g(array(%s))")) {
      for (String digits : List.of("7", "-" + "9".repeat(36))) {
        String argument = "CAST('%s.25' AS DECIMAL(38,2))".formatted(digits);
        assertThat(evaluateCall(functions, call.formatted(argument)))
            .isEqualTo(digits + ".25" + "0".repeat(16));
      }
    }
  }

  @Test
  void findsTheServiceProvidersOfTheJars() throws IOException {
    Path services = Files.createDirectories(directory.resolve("classes/META-INF/services"));
    Files.writeString(services.resolve("java.lang.Runnable"), "sample.Sample$Provider");
    Functions functions =
        loadMethods(
            """
        public static class Provider implements Runnable { public void run() {} }
        static final long INITIAL_COUNT = providers();
        @UserFunction public static long providers() { return java.util.ServiceLoader.load(Runnable.class).stream().count(); }
        @UserFunction public static long initial() { return INITIAL_COUNT; }
        @UserFunction public static long fail() { throw new IllegalStateException(); }
        """);
    ClassLoader engineLoader = Thread.currentThread().getContextClassLoader();

    assertThat(evaluateCall(functions, "initial()")).isEqualTo(1L);
    assertThat(evaluateCall(functions, "providers()")).isEqualTo(1L);
    assertThatThrownBy(() -> evaluateCall(functions, "fail()")).isInstanceOf(LinealException.class);
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(engineLoader);
  }

  @Test
  void hidesTheLibrariesOfTheEngine() throws IOException {
    Path library =
        Files.writeString(
            directory.resolve("Ascii.java"),
            "package com.google.common.base; public class Ascii { public static int version = 7; }");
    runTool("javac", "-d", directory.resolve("classes").toString(), library.toString());
    Functions functions =
        loadMethods(
            """
        @UserFunction public static int library() throws Exception { return Class.forName("com.google.common.base.Ascii").getField("version").getInt(null); }
        @UserFunction public static String missing() { return com.google.common.base.Strings.nullToEmpty(null); }
        @UserFunction public static long manifests() { return Sample.class.getClassLoader().resources("META-INF/MANIFEST.MF").count(); }
        """);

    assertThat(evaluateCall(functions, "library()")).isEqualTo(7L);
    assertThat(evaluateCall(functions, "manifests()")).isEqualTo(1L);
    assertThatThrownBy(() -> evaluateCall(functions, "missing()"))
        .hasMessageContainingAll("com/google/common/base/Strings", "--jar");
  }

  @Test
  void ignoresACopyOfTheAnnotationInAJar() throws IOException {
    for (Class<?> type : List.of(UserFunction.class, Determinism.class)) {
      String name = type.getName().replace('.', '/') + ".class";
      Path copy = directory.resolve("classes").resolve(name);
      Files.createDirectories(copy.getParent());
      try (InputStream input = type.getClassLoader().getResourceAsStream(name)) {
        Files.copy(input, copy);
      }
    }
    Functions functions =
        loadMethods(
            "@UserFunction(determinism = Determinism.DETERMINISTIC) public static int one() { return 1; }");

    assertThat(functions.resolveFunction("one", List.of()).determinism())
        .isEqualTo(Determinism.DETERMINISTIC);
  }

  @Test
  void passesListsThatAMethodMayChange() throws IOException {
    Functions functions =
        loadMethods(
            "@UserFunction public static List<Long> sorted(List<Long> x) { x.sort(null); return x; }");

    assertThat(evaluateCall(functions, "sorted(array(2, 1))")).isEqualTo(List.of(1L, 2L));
  }

  @Test
  void discardsTheStaticStateOfAFunctionWhoseAllocationWasRefused() throws IOException {
    Functions functions =
        loadMethods(
            """
        static long[] values;
        @UserFunction public static long lookup(int length) {
          if (values == null) { values = new long[1]; values[0] = new long[length].length; }
          return values[0];
        }
        """);
    ScalarEvaluator concurrentBatch =
        functions.compileExpression(parseExpression(functions, "lookup(7)"), ENVIRONMENT);

    assertThatThrownBy(() -> evaluateCall(functions, "lookup(2000000000)"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
    assertThatThrownBy(() -> concurrentBatch.evaluate(createPage()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
    assertThat(evaluateCall(functions, "lookup(7)")).isEqualTo(7L);
  }

  @Test
  void repeatsAStaticInitializerWhoseAllocationWasRefused() throws IOException {
    Path marker = directory.resolve("fits");
    Functions functions =
        loadMethods(
            """
        static final long[] VALUES = new long[new java.io.File("%s").exists() ? 7 : 2000000000];
        @UserFunction public static long measure(int offset) { return VALUES.length + offset; }
        """
                .formatted(marker));

    // Reflection does not wrap the error of an initializer. The worker reports OUT_OF_MEMORY.
    assertThatThrownBy(() -> evaluateCall(functions, "measure(0)"))
        .isInstanceOf(OutOfMemoryError.class)
        .hasMessageContaining("do not fit in the heap");
    Files.createFile(marker);
    assertThat(evaluateCall(functions, "measure(0)")).isEqualTo(7L);
  }

  @Test
  void failsAFunctionThatCatchesARefusalOnAnotherThread() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction public static Integer measure(int length) {
          return java.util.concurrent.CompletableFuture.supplyAsync(() -> new long[length].length).exceptionally(_ -> null).join();
        }
        """);

    assertThatThrownBy(() -> evaluateCall(functions, "measure(2000000000)"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
  }

  /** Allocated bytes measure the work, because time depends on the machine's load. */
  @Test
  void verifiesTheSignatureOfAJarOnce() throws Exception {
    String classes =
        IntStream.range(0, 500)
            .mapToObj("static class C%d {}"::formatted)
            .collect(Collectors.joining());
    loadMethods(
        classes
            + """
        @UserFunction public static int load(int count) throws Exception {
          int signerCount = 0;
          for (int i = 0; i < count; i++) { signerCount += Class.forName("sample.Sample$C" + i).getSigners().length; }
          return signerCount;
        }
        """);
    runProgram(
        "keytool -genkeypair -alias key -keyalg EC -dname CN=test -keystore keys -storepass password");
    runProgram("jarsigner -keystore keys -storepass password sample.jar key");
    Functions functions = FunctionRegistry.create(List.of(directory.resolve("sample.jar")));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    evaluateCall(functions, "load(1)");
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(evaluateCall(functions, "load(100)")).isEqualTo(100L);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(30 << 20);
  }

  private void runProgram(String commandLine) throws Exception {
    String[] command = commandLine.split(" ", -1);
    command[0] = Path.of(System.getProperty("java.home"), "bin", command[0]).toString();
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  @Test
  void clearsTheInterruptFlagThatAMethodSets() throws IOException {
    Functions functions =
        loadMethods(
            """
        @UserFunction public static int succeed() { Thread.currentThread().interrupt(); return 1; }
        @UserFunction public static int fail() { Thread.currentThread().interrupt(); throw new Error(); }
        """);

    Object result = evaluateCall(functions, "succeed()");
    assertThat(Thread.interrupted()).isFalse();
    assertThat(result).isEqualTo(1L);
    assertThatThrownBy(() -> evaluateCall(functions, "fail()")).isInstanceOf(LinealException.class);
    assertThat(Thread.interrupted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "java.time.LocalDate, java.time.LocalDate.MAX",
    "java.time.LocalDate, java.time.LocalDate.ofEpochDay(Integer.MIN_VALUE - 1L)",
    "List<java.time.LocalDate>, List.of(java.time.LocalDate.MIN)"
  })
  void failsForADateOutsideTheRangeOfTheType(String type, String value) throws IOException {
    Functions functions =
        loadMethods("@UserFunction public static %s limit() { return %s; }".formatted(type, value));

    assertThatThrownBy(() -> evaluateCall(functions, "limit()"))
        .hasMessageContaining("limit()")
        .hasFieldOrPropertyWithValue("code", ErrorCode.ARITHMETIC_OVERFLOW);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "public int f() { return 1; }|must be a public static method",
        "public static Object f() { return 1; }|java.lang.Object has no SQL equivalent",
        "public static int lower() { return 1; }|has the name of a built-in function",
        "public static int f(int x) { return 1; } @UserFunction public static int f(Integer x) { return 2; }|f(INT) is defined twice"
      })
  void refusesInvalidDeclaration(String method, String message) {
    assertThatThrownBy(() -> loadMethods("@UserFunction " + method))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining(message);
  }

  @Test
  void refusesFileThatIsNotAJar() throws IOException {
    Path jar = Files.writeString(directory.resolve("text.jar"), "text");
    assertThatThrownBy(() -> FunctionRegistry.create(List.of(jar)))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("text.jar");
  }

  @Test
  void refusesAClassThatIsDamagedAfterTheJarWasOpened() throws IOException {
    loadMethods(
        """
        static class Fees { static String getFee() { return "fee=1000003"; } }
        @UserFunction public static String fee(long x) { return Fees.getFee(); }
        """);
    Path jar = directory.resolve("stored.jar");
    String classes = directory.resolve("classes").toString();
    runTool("jar", "--create", "--no-compress", "--file", jar.toString(), "-C", classes, ".");
    Functions functions = FunctionRegistry.create(List.of(jar));
    String content = Files.readString(jar, StandardCharsets.ISO_8859_1);
    Files.writeString(jar, content.replace("=1000003", "=1000002"), StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> evaluateCall(functions, "fee(1)")).hasMessageContaining("is damaged");
  }

  @Test
  void survivesAShortageOfFileDescriptors() throws Exception {
    loadMethods(
        """
        static class Fees { static String getFee() { return "fee=3"; } }
        @UserFunction public static String fee(long x) { return Fees.getFee(); }
        """);
    String classes = directory.resolve("classes").toString();
    String functionJar = directory.resolve("function.jar").toString();
    String dependencyJar = directory.resolve("dependency.jar").toString();
    runTool("jar", "--create", "--file", functionJar, "-C", classes, "sample/Sample.class");
    runTool("jar", "--create", "--file", dependencyJar, "-C", classes, "sample/Sample$Fees.class");
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "bash",
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorShortage.class.getName(),
                functionJar,
                dependencyJar)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    assertThat(process.inputReader().lines())
        .containsExactly("call: fee=3", "load: DISK_FULL", "retry: fee=3");
    assertThat(process.waitFor()).isZero();
  }

  /** Calls a function, then loads its jars, while the process has no free descriptor. */
  static final class DescriptorShortage {
    private DescriptorShortage() {}

    public static void main(String[] arguments) throws Exception {
      List<Path> jars = List.of(Path.of(arguments[0]), Path.of(arguments[1]));
      // The engine's classes are in directories, so they must be loaded before the shortage.
      Class.forName(ErrorCode.class.getName());
      try (FunctionRegistry functions = FunctionRegistry.create(jars)) {
        evaluateCall(functions, "fee(1)");
      }
      List<InputStream> streams = new ArrayList<>();
      try (FunctionRegistry functions = FunctionRegistry.create(jars)) {
        exhaustDescriptors(streams);
        System.out.println("call: " + evaluateCall(functions, "fee(1)"));
      }
      exhaustDescriptors(streams);
      try {
        FunctionRegistry.create(jars).close();
      } catch (LinealException e) {
        System.out.println("load: " + e.getCode());
      }
      for (InputStream stream : streams) {
        stream.close();
      }
      System.out.println("retry: " + evaluateCall(FunctionRegistry.create(jars), "fee(1)"));
    }

    private static void exhaustDescriptors(List<InputStream> streams) {
      try {
        while (true) {
          streams.add(new FileInputStream("/dev/null"));
        }
      } catch (FileNotFoundException _) {
        // The limit is reached.
      }
    }
  }

  private static Object evaluateCall(Functions functions, String text) {
    Expression call = parseExpression(functions, text);
    return getValues(
            call.type(), functions.compileExpression(call, ENVIRONMENT).evaluate(createPage()))
        .getFirst();
  }

  private Functions loadMethods(String methods) throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("Sample.java"),
            """
        package sample;
        import io.lineal.core.plan.Determinism;
        import io.lineal.functions.user.UserFunction;
        import java.math.BigDecimal;
        import java.util.List;
        public class Sample { %s }
        """
                .formatted(methods));
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("sample.jar");
    runTool(
        "javac", "-cp", System.getProperty("java.class.path"), "-d", classes, source.toString());
    runTool("jar", "--create", "--file", jar.toString(), "-C", classes, ".");
    return FunctionRegistry.create(List.of(jar));
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
