package io.lineal.testing.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs {@code bin/lineal} as a user does. */
public record LinealCommand(Map<String, String> environment) {
  public static final Path HOME = Path.of(System.getProperty("lineal.home", "."));
  public static final LinealCommand DEFAULT = new LinealCommand(Map.of());

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** A finished command. */
  public record Result(int exitCode, String output, String errorOutput) {
    /** Returns the standard output, or throws if the command failed. */
    public String getCheckedOutput() {
      if (exitCode != 0) {
        throw new IllegalStateException(
            "The command exited with code " + exitCode + ":\n" + output + errorOutput);
      }
      return output;
    }
  }

  /** A running command. */
  public record Execution(
      Process process, CompletableFuture<String> output, CompletableFuture<String> errorOutput) {
    public Result waitForExit() {
      try {
        int exitCode =
            process.onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join().exitValue();
        return new Result(exitCode, output.join(), errorOutput.join());
      } finally {
        process.destroyForcibly();
      }
    }
  }

  public Result runCommand(List<String> arguments) {
    return startCommand(arguments).waitForExit();
  }

  public Result runCommand(String... arguments) {
    return runCommand(List.of(arguments));
  }

  public Execution startCommand(List<String> arguments) {
    return startProgram(HOME.resolve("bin/lineal").toString(), arguments);
  }

  public Execution startProgram(String program, List<String> arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of(program), arguments.stream()).toList());
    builder.environment().putAll(environment);
    // Overwrites expired buffers, so that reading one changes the job's result.
    builder
        .environment()
        .merge(
            "LINEAL_JAVA_OPTIONS", "-ea:io.lineal.core...", (given, added) -> given + " " + added);
    try {
      Process process = builder.start();
      process.getOutputStream().close();
      return new Execution(
          process,
          readInBackground(process.getInputStream()),
          readInBackground(process.getErrorStream()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a signal, such as STOP, to processes; one that has exited is skipped. */
  public static void sendSignal(String signal, Collection<Long> processIds) {
    String ids = processIds.stream().map(String::valueOf).collect(Collectors.joining(" "));
    DEFAULT.startProgram("sh", List.of("-c", "kill -" + signal + " " + ids)).waitForExit();
  }

  private static CompletableFuture<String> readInBackground(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
