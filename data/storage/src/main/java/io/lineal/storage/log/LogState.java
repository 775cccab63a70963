package io.lineal.storage.log;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a prefix of the log says about the log itself.
 *
 * @param sequence the number of the last entry, or 0
 * @param takeoverSequences the number of each takeover entry; their count is the epoch
 * @param leaderInfo the payload of the last takeover entry
 * @param openParts the PART entries at the end of the prefix
 */
record LogState(
    long sequence, List<Long> takeoverSequences, byte[] leaderInfo, List<LogPayload> openParts) {
  static final LogState EMPTY = new LogState(0, List.of(), new byte[0]);

  LogState(long sequence, List<Long> takeoverSequences, byte[] leaderInfo) {
    this(sequence, takeoverSequences, leaderInfo, List.of());
  }

  long getEpoch() {
    return takeoverSequences.size();
  }

  /** Returns the payload of the append that {@code entry}, the next one, completes. */
  LogPayload completePayload(LogObject entry) {
    return openParts.isEmpty() ? entry.payload() : LogPayload.concatenateParts(addPart(entry));
  }

  private List<LogPayload> addPart(LogObject entry) {
    return Stream.concat(openParts.stream(), Stream.of(entry.payload())).toList();
  }

  LogState applyEntry(LogObject entry) {
    if (entry.kind() == LogObject.Kind.PART) {
      return new LogState(entry.sequence(), takeoverSequences, leaderInfo, addPart(entry));
    }
    if (entry.kind() != LogObject.Kind.TAKEOVER) {
      return new LogState(entry.sequence(), takeoverSequences, leaderInfo);
    }
    List<Long> sequences = new ArrayList<>(takeoverSequences);
    sequences.add(entry.sequence());
    return new LogState(entry.sequence(), sequences, entry.payload().readBytes());
  }
}
