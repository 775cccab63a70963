package io.lineal.cli.command;

import io.lineal.cli.option.TableOptions;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.TerminalText;
import io.lineal.storage.Stores;
import io.lineal.table.maintenance.Verification;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Checks a table's files against the consistency records of its commits.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class VerifyCommand implements Callable<Integer> {
  @Mixin TableOptions options;

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description = "The snapshot; else the current one.")
  @Nullable Long snapshotId;

  @Override
  public Integer call() throws IOException {
    try (Stores store = Stores.create()) {
      Verification verification = options.openTable(store).verifySnapshot(snapshotId);
      options.printReport(verification, formatVerification(verification));
      return verification.problems().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILED;
    }
  }

  private static String formatVerification(Verification verification) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Snapshot %s: %s rows in %s files"
            .formatted(
                verification.snapshot().snapshotId(),
                verification.rowCount(),
                verification.fileCount()));
    String deleteFileCount =
        verification.snapshot().summary().getOrDefault("total-delete-files", "0");
    if (!deleteFileCount.equals("0")) {
      lines.add("  That includes the rows that %s delete files remove".formatted(deleteFileCount));
    }
    verification
        .snapshot()
        .summary()
        .forEach(
            (name, value) -> {
              if (name.startsWith("lineal.")) {
                lines.add("  " + name + ": " + value);
              }
            });
    if (verification.unrecordedFileCount() > 0) {
      lines.add(
          verification.unrecordedFileCount()
              + " files have no recorded checksum; only their sizes were checked.");
    }
    lines.addAll(verification.problems());
    lines.add(verification.problems().isEmpty() ? "Verified." : "Verification failed.");
    return lines.stream()
        .map(line -> TerminalText.escapeControls(line) + "\n")
        .collect(Collectors.joining());
  }
}
