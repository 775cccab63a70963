package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.leader.LogCodec;
import io.lineal.core.table.CommitIntent;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Store;
import io.lineal.storage.log.FencedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads a run's log without fencing it. */
public final class OpenCommits {
  private OpenCommits() {}

  /** Returns the commits that the run may have sent, and whose outcome its log lacks. */
  public static List<CommitIntent> listCommits(Store store, String runUri) {
    FencedLog.Update update =
        new FencedLog(store, new StateLayout(runUri).getLogDirectory(), "reader").readUpdate();
    Map<String, CommitIntent> commitsByJobId = new HashMap<>();
    Stream.concat(Stream.ofNullable(update.snapshot()), update.entries().stream())
        .flatMap(payload -> LogCodec.decodeRecords(payload).stream())
        .forEachOrdered(
            record -> {
              if (record instanceof LogRecord.IntentLogged logged) {
                commitsByJobId.put(record.jobId(), logged.intent());
              } else if (record instanceof LogRecord.IntentResolved) {
                commitsByJobId.remove(record.jobId());
              }
            });
    return List.copyOf(commitsByJobId.values());
  }
}
