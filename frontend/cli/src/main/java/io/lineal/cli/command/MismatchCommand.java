package io.lineal.cli.command;

import io.lineal.cli.output.ReportFormat;
import io.lineal.cli.process.TerminalText;
import io.lineal.client.Mismatch;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "mismatch",
    description =
        "Resolves a difference between a cluster's state and its tables, as after a restore.")
public final class MismatchCommand {
  @Command(name = "status", description = "Prints the mismatches, and the jobs that wait for them.")
  void printStatus(@Mixin JobCommand.CommonOptions options) throws IOException {
    printMismatches(
        options,
        options.client.createClient().listMismatches(),
        "Writing jobs with a submission key are refused. Cancel each waiting job that must not run, and then run `lineal mismatch accept`.");
  }

  @Command(
      name = "accept",
      description =
          "Lets the waiting jobs and submission keys continue with the state and the tables as they are.")
  void acceptMismatches(@Mixin JobCommand.CommonOptions options) throws IOException {
    printMismatches(options, options.client.createClient().acceptMismatches(), "Accepted.");
  }

  private static void printMismatches(
      JobCommand.CommonOptions options, List<Mismatch> mismatches, String conclusion)
      throws IOException {
    if (options.format == ReportFormat.JSON) {
      TerminalText.printJson(mismatches);
      return;
    }
    for (Mismatch mismatch : mismatches) {
      System.out.println(
          mismatch.kind() + ": " + TerminalText.escapeControls(mismatch.describeCause()));
      mismatch.affectedJobIds().forEach(jobId -> System.out.println("  Affected job: " + jobId));
      mismatch.waitingJobIds().forEach(jobId -> System.out.println("  Waiting job:  " + jobId));
    }
    System.out.println(mismatches.isEmpty() ? "No mismatch." : conclusion);
  }
}
