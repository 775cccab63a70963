package io.lineal.storage.log;

import java.util.ArrayList;
import java.util.List;

/**
 * What a prefix of the log says about the log itself.
 *
 * @param sequence the number of the last entry, or 0
 * @param takeoverSequences the number of each takeover entry; their count is the epoch
 * @param leaderInfo the payload of the last takeover entry
 */
record LogState(long sequence, List<Long> takeoverSequences, byte[] leaderInfo) {
  static final LogState EMPTY = new LogState(0, List.of(), new byte[0]);

  long getEpoch() {
    return takeoverSequences.size();
  }

  LogState applyEntry(LogObject entry) {
    if (entry.kind() != LogObject.Kind.TAKEOVER) {
      return new LogState(entry.sequence(), takeoverSequences, leaderInfo);
    }
    List<Long> sequences = new ArrayList<>(takeoverSequences);
    sequences.add(entry.sequence());
    return new LogState(entry.sequence(), sequences, entry.payload().readBytes());
  }
}
