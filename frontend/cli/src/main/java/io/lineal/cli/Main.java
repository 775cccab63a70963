package io.lineal.cli;

import io.lineal.cli.command.BackupCommand;
import io.lineal.cli.command.ClusterCommand;
import io.lineal.cli.command.CompletionCommand;
import io.lineal.cli.command.CoordinatorCommand;
import io.lineal.cli.command.DemoCommand;
import io.lineal.cli.command.ExplainCommand;
import io.lineal.cli.command.GenerateCommand;
import io.lineal.cli.command.JobCommand;
import io.lineal.cli.command.MismatchCommand;
import io.lineal.cli.command.QueryCommand;
import io.lineal.cli.command.ReferenceCommand;
import io.lineal.cli.command.RestoreCommand;
import io.lineal.cli.command.RunCommand;
import io.lineal.cli.command.ShellCommand;
import io.lineal.cli.command.TableCommand;
import io.lineal.cli.command.TransactionCommand;
import io.lineal.cli.command.VerifyCommand;
import io.lineal.cli.command.WorkerCommand;
import io.lineal.cli.launch.UserSecrets;
import io.lineal.cli.option.ClientOptions;
import io.lineal.cli.option.CommandModel;
import io.lineal.cli.option.ConfigurationFile;
import io.lineal.cli.option.Converters;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Logging;
import io.lineal.cli.process.TerminalText;
import io.lineal.cli.process.Termination;
import io.lineal.cli.process.TextFiles;
import io.lineal.core.Release;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import io.lineal.storage.file.VolumeGuard;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code lineal} command. */
@Command(
    name = "lineal",
    description = "A distributed SQL batch engine for preemptible machines.",
    scope = ScopeType.INHERIT,
    versionProvider = Main.VersionProvider.class,
    usageHelpAutoWidth = true,
    sortOptions = false,
    showDefaultValues = true)
public final class Main implements CommandModel {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          QueryCommand.class,
          ShellCommand.class,
          ExplainCommand.class,
          GenerateCommand.class,
          JobCommand.class,
          TableCommand.class,
          TransactionCommand.class,
          VerifyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          MismatchCommand.class,
          ClusterCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class,
          ReferenceCommand.class,
          CompletionCommand.class);

  private static final List<String> JOB_COMMAND_NAMES = List.of("run", "query", "explain");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "Configuration file with option defaults; else $LINEAL_CONFIG.")
  @Nullable Path configurationFile;

  // The names of picocli's standard options are variables, and this parser interpolates none.
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help message and exit.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print version information and exit.")
  boolean versionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Lineal " + Release.VERSION};
    }
  }

  public static void main(String[] arguments) {
    if (JOB_COMMAND_NAMES.contains(getCommandName(arguments))) {
      Termination.catchSignals();
    }
    ClientOptions.preloadClient(arguments);
    VolumeGuard.setRecordDirectory(UserSecrets.getDirectory().resolve("mounts"));
    Termination.exitProcess(executeCommand(arguments));
  }

  /** Runs a command in this process and returns its exit code. */
  static int executeCommand(String... arguments) {
    Logging.preloadLogging();
    // Building the model of every command would add to each start.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> type.getAnnotation(Command.class).name().equals(getCommandName(arguments)))
            .toList();
    CommandLine commandLine = createCommandLine(named.isEmpty() ? COMMANDS : named);
    Logging.configureLogging(Level.WARNING);
    try {
      TextFiles.checkArguments(arguments);
      int exitCode = commandLine.execute(arguments);
      if (exitCode == ExitCodes.SUCCESS) {
        TerminalText.checkOutput();
      }
      return exitCode;
    } catch (LinealException | Error e) {
      return ExitCodes.reportFailure(e);
    }
  }

  /** Must agree with {@code bin/lineal}, which blocks the signals of a job command. */
  private static String getCommandName(String[] arguments) {
    String first = arguments.length == 0 ? "" : arguments[0];
    int index = first.equals("--config") ? 2 : first.startsWith("--config=") ? 1 : 0;
    return index < arguments.length ? arguments[index] : "";
  }

  private static int handleUsageError(CommandLine.ParameterException error, String[] arguments) {
    System.err.printf(
        "%s%nRun '%s --help' for usage.%n",
        error.getMessage(), error.getCommandLine().getCommandSpec().qualifiedName());
    // The parser has stopped at the error, which can precede --report.
    CommandLine lenient = createCommandLine(List.of(RunCommand.class));
    CommandLine run = lenient.getSubcommands().values().iterator().next();
    lenient.getCommandSpec().parser().collectErrors(true);
    run.getCommandSpec().parser().collectErrors(true);
    if (lenient.parseArgs(arguments).hasSubcommand()) {
      run.<RunCommand>getCommand().reportUsageError(String.valueOf(error.getMessage()));
    }
    return ExitCodes.USAGE;
  }

  @Override
  public CommandLine describeAllCommands() {
    return createCommandLine();
  }

  /** Returns the model of all commands. */
  public static CommandLine createCommandLine() {
    return createCommandLine(COMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    Main main = new Main();
    CommandLine commandLine = new CommandLine(main);
    commands.forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        .setInterpolateVariables(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Converters::parseDuration)
        .registerConverter(InetSocketAddress.class, Addresses::parseAddress)
        .setDefaultValueProvider(new ConfigurationFile(() -> main.configurationFile, main))
        .setParameterExceptionHandler(Main::handleUsageError)
        .setExecutionExceptionHandler((error, _, _) -> ExitCodes.reportFailure(error));
  }
}
