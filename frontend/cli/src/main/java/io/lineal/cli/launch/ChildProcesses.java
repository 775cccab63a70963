package io.lineal.cli.launch;

import io.lineal.cli.process.ExitCodes;
import io.lineal.rpc.Secret;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds {@code lineal} commands that run with this process's JDK, options and class path. */
public final class ChildProcesses {
  static final String MAIN_CLASS = "io.lineal.cli.Main";

  /** Makes a child call {@link #exitWithParent}. */
  public static final String SUPERVISED_OPTION = "--supervised";

  /** Makes a child run {@link SampleJobs} in the given directory before it serves. */
  public static final String WARM_UP_OPTION = "--warm-up-directory";

  private static final int PR_SET_PDEATHSIG = 1;
  private static final long SIGKILL = 9;

  private ChildProcesses() {}

  static ProcessBuilder createCommand(
      List<String> jvmOptions, List<String> arguments, Path logFile) {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    // A child starts without the signals that bin/lineal has blocked, and needs HotSpot's handlers.
    command.removeIf(
        option -> option.equals("-Xrs") || option.startsWith("-Dlineal.blocked_signals="));
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  static SupervisedProcess createWorker(
      WorkerSpecification resources,
      List<String> extraArguments,
      Secret secret,
      Path dataDirectory,
      Path logFile) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "worker",
                SUPERVISED_OPTION,
                "--cores=" + resources.coreCount(),
                "--data-directory=" + dataDirectory));
    arguments.addAll(extraArguments);
    ProcessBuilder command = createCommand(resources.getJvmOptions(), arguments, logFile);
    command.environment().put(SecurityOptions.WORKER_SECRET_VARIABLE, secret.revealText());
    command.environment().remove("LINEAL_CONFIG");
    return new SupervisedProcess(command, dataDirectory);
  }

  /**
   * Ends this supervised child when the parent's thread that started it ends. The kernel's SIGKILL
   * also reaches a paused child, which could otherwise write a file after its job's last cleanup.
   * The end of the standard input covers a parent that exited before this call.
   *
   * @param cleanup runs in that case, since the next run may already have cleaned up after the
   *     parent
   */
  public static void exitWithParent(Runnable cleanup) {
    Thread.ofPlatform()
        .daemon()
        .name("parent-monitor")
        .start(
            () -> {
              requestKillOnParentExit();
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException _) {
                // A broken pipe means the same as its end.
              }
              try {
                cleanup.run();
              } finally {
                Runtime.getRuntime().halt(ExitCodes.SUCCESS);
              }
            });
  }

  @SuppressWarnings("restricted")
  private static void requestKillOnParentExit() {
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try {
      prctl.invokeExact(PR_SET_PDEATHSIG, SIGKILL);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call prctl", e);
    }
  }
}
