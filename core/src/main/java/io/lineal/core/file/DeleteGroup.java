package io.lineal.core.file;

import java.util.List;

/**
 * Delete files that many data files share: those of one partition, or of the whole table.
 *
 * @param equalityIds the field ids of the key; empty for position deletes
 */
public record DeleteGroup(List<Integer> equalityIds, List<DeleteFile> files) {
  /** An equality delete spares the rows of its own commit. */
  public boolean appliesTo(DeleteFile file, long dataSequenceNumber) {
    return equalityIds.isEmpty()
        ? file.sequenceNumber() >= dataSequenceNumber
        : file.sequenceNumber() > dataSequenceNumber;
  }
}
