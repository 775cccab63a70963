package io.lineal.execution.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.Heap;
import io.lineal.core.ProcessCpu;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PythonFunction;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A child process, and the messages on its standard streams, which {@code runner.py} describes. One
 * thread at a time exchanges messages, and any thread may kill it.
 */
final class PythonProcess {
  static final byte DEFINE = 'D';
  static final byte INPUT = 'I';
  static final byte START = 'S';
  static final byte CONTINUE = 'C';
  static final byte ABORT = 'A';
  static final byte END = 'F';
  static final byte RESULT = 'R';
  static final byte NEED_INPUT = 'N';
  static final byte PROGRESS = 'P';
  private static final byte HELLO = 'H';
  private static final byte EXCEPTION = 'E';
  private static final byte SETUP_ERROR = 'U';

  /** {@code payload} is an Arrow record batch for a result. */
  record Message(byte kind, byte[] payload) {}

  /** The worker's other variables, such as its token and its store's keys, are withheld. */
  private static final Pattern INHERITED_VARIABLE =
      Pattern.compile(
          "PATH|HOME|USER|LANG|LC_\\w+|TZ|TMPDIR|(DY)?LD_LIBRARY_PATH|VIRTUAL_ENV|CONDA_PREFIX"
              + "|PYTHON[A-Z]+|\\w+_NUM_THREADS|CUDA_VISIBLE_DEVICES|SSL_CERT_(FILE|DIR)");

  private static final List<String> MODULE_NAMES = List.of("conversion", "evaluation", "runner");

  /** Registers the modules that follow on the command line, so that no file is needed. */
  private static final String LOADER =
      """
      import sys
      for name, source in zip(sys.argv[1::2], sys.argv[2::2]):
          module = sys.modules[name] = type(sys)(name)
          exec(compile(source, name, "exec"), module.__dict__)
      module.run_process()
      """;

  private static final int SIGNAL_STATUS = 128;
  private static final int SIGKILL = 9;

  private final String interpreter;
  private final Process process;
  private final DataOutputStream output;
  private final DataInputStream input;
  private long reportedCpuNanos;
  private volatile long runnerPid;
  private volatile @Nullable RuntimeException killCause;

  PythonProcess() {
    interpreter = Objects.requireNonNullElse(System.getenv("PYSPARK_PYTHON"), "python3");
    try {
      ProcessBuilder builder = new ProcessBuilder(interpreter, "-c", LOADER);
      for (String name : MODULE_NAMES) {
        try (InputStream source = PythonProcess.class.getResourceAsStream(name + ".py")) {
          builder.command().add("lineal_" + name);
          builder.command().add(new String(source.readAllBytes(), UTF_8));
        }
      }
      builder.environment().keySet().removeIf(INHERITED_VARIABLE.asMatchPredicate().negate());
      // Each slot has a process, so a library's own threads would only compete.
      builder.environment().putIfAbsent("OMP_NUM_THREADS", "1");
      process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.USER_FUNCTION_FAILED,
          "The worker cannot start the Python interpreter '%s': %s. Set PYSPARK_PYTHON in the environment of the workers"
              .formatted(interpreter, e.getMessage()),
          e);
    }
    output = new DataOutputStream(process.getOutputStream());
    input = new DataInputStream(process.getInputStream());
  }

  void sendMessage(byte kind, int callId, byte[] payload) {
    try {
      output.writeByte(kind);
      output.writeInt(callId);
      output.writeInt(payload.length);
      output.write(payload);
      output.flush();
    } catch (IOException _) {
      // The process has ended, and the next read finds its error message or its exit status.
    }
  }

  /** Returns the next message, or throws the failure of the function {@code functionName}. */
  Message readMessage(String functionName) {
    try {
      if (runnerPid == 0) {
        if (input.readByte() != HELLO || input.readInt() != Long.BYTES) {
          throw createFailure(
              functionName, "cannot run: '%s' printed text as it started".formatted(interpreter));
        }
        runnerPid = input.readLong();
      }
      byte kind = input.readByte();
      byte[] payload = Heap.allocateBytes(input.readInt());
      input.readFully(payload);
      return switch (kind) {
        case EXCEPTION ->
            throw createFailure(
                functionName, "raised an exception:\n" + new String(payload, UTF_8));
        case SETUP_ERROR ->
            throw createFailure(functionName, "cannot run: " + new String(payload, UTF_8));
        default -> new Message(kind, payload);
      };
    } catch (IOException _) {
      throw describeExit(functionName);
    }
  }

  private RuntimeException describeExit(String functionName) {
    // The supervisor holds the stream open until it exits with the status of the runner.
    int status =
        process.onExit().completeOnTimeout(process, 5, TimeUnit.SECONDS).join().isAlive()
            ? -1
            : process.exitValue();
    RuntimeException cause = killCause;
    if (cause != null) {
      return cause;
    }
    if (status == SIGNAL_STATUS + SIGKILL) {
      return new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The process of the Python function '%s' received SIGKILL, probably because the machine had no free memory"
              .formatted(functionName));
    }
    return createFailure(
        functionName,
        "ended its process ('%s') with %s. See the worker's log"
            .formatted(
                interpreter,
                status > SIGNAL_STATUS
                    ? "signal " + (status - SIGNAL_STATUS)
                    : "exit status " + status));
  }

  private static LinealException createFailure(String functionName, String problem) {
    return new LinealException(
        ErrorCode.USER_FUNCTION_FAILED,
        "%s '%s' %s".formatted(PythonFunction.FAILURE_PREFIX, functionName, problem));
  }

  /** Adds the CPU time since the last call to that of the worker's jobs. */
  void reportCpuTime() {
    long nanos =
        runnerPid == 0
            ? 0
            : ProcessHandle.of(runnerPid)
                .flatMap(runner -> runner.info().totalCpuDuration())
                .orElse(Duration.ZERO)
                .toNanos();
    if (nanos > reportedCpuNanos) {
      ProcessCpu.addChildNanos(nanos - reportedCpuNanos);
      reportedCpuNanos = nanos;
    }
  }

  boolean isUsable() {
    return killCause == null && process.isAlive();
  }

  /** Returns the resident memory, or 0 if the operating system does not report it. */
  long readResidentBytes() {
    try (Stream<String> lines =
        Files.lines(Path.of("/proc/" + runnerPid + "/status"), StandardCharsets.ISO_8859_1)) {
      // Libraries that are mapped from files are shared, and can be evicted.
      return lines
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  /** Ends the process and its descendants. The thread that reads from it throws {@code cause}. */
  void killProcess(RuntimeException cause) {
    killCause = cause;
    // Unlike Process.destroy, this does not wait for the lock of a stream.
    process.toHandle().destroy();
  }
}
