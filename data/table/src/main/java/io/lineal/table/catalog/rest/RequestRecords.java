package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.rest.RestClient.Meaning;
import io.lineal.table.catalog.rest.RestClient.Response;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Has one object for each request of a change that may still reach a REST catalog. */
record RequestRecords(ChangeContext context) {
  private static final String UNANSWERED_MESSAGE =
      "the catalog has not answered its request, which has applied or may still apply";

  /**
   * Sends {@code request} if {@code precondition} holds. The record precedes the checks, so whoever
   * applies the change first sees it. A successor that has missed the record may have finished, and
   * a later job may have restored the precondition, so a former leader must not send.
   */
  Optional<Response> sendRecorded(BooleanSupplier precondition, Supplier<Response> request) {
    String recordUri = getDirectoryUri() + "/" + UUID.randomUUID();
    context.store().putObject(recordUri, List.of());
    boolean isUnanswered = false;
    try {
      context.leadershipCheck().run();
      if (!precondition.getAsBoolean()) {
        return Optional.empty();
      }
      isUnanswered = true;
      Response response = request.get();
      isUnanswered = response.getMeaning() == Meaning.NO_EVIDENCE;
      return Optional.of(response);
    } finally {
      if (!isUnanswered) {
        context.store().deleteObjects(List.of(recordUri));
        context.store().deleteEmptyDirectories(getDirectoryUri());
      }
    }
  }

  /**
   * Like {@link #sendRecorded}, for a request that cannot be revoked. A repetition would report
   * success, and the first copy could then undo a later job's change. Even the expected state is no
   * proof that the copy has arrived, because another writer may have caused it.
   */
  Optional<Response> sendAtMostOnce(BooleanSupplier precondition, Supplier<Response> request) {
    if (hasUnansweredRequest()) {
      throw new LinealException(ErrorCode.OUTCOME_UNKNOWN, UNANSWERED_MESSAGE);
    }
    Optional<Response> response =
        sendRecorded(
            precondition,
            () -> {
              Response reply = request.get();
              if (reply.isSuccess() && reply.getMeaning() != Meaning.NO_EVIDENCE) {
                // Before the request's record is deleted, so that a successor finds one of the two.
                context.recordStep(ChangeContext.Step.APPLIED);
              }
              return reply;
            });
    if (response.isPresent() && response.get().getMeaning() == Meaning.NO_EVIDENCE) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN, UNANSWERED_MESSAGE + ". " + response.get().describeReply());
    }
    return response;
  }

  /** Makes {@link #hasUnansweredRequest} stay true. */
  void addPermanentRecord() {
    context.store().putObject(getDirectoryUri() + "/permanent", List.of());
  }

  boolean hasUnansweredRequest() {
    return !context.store().listObjects(getDirectoryUri()).isEmpty();
  }

  private String getDirectoryUri() {
    return context.requestDirectory() + "/" + TransitName.formatName(context);
  }
}
