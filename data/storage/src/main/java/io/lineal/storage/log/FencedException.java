package io.lineal.storage.log;

/** Another writer has taken over the log. The caller must issue no further command as leader. */
public final class FencedException extends RuntimeException {
  FencedException(String directoryUri, long epoch) {
    super(
        "The leader of epoch %d was fenced: another writer took over the log %s"
            .formatted(epoch, directoryUri));
  }
}
