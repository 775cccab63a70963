package io.lineal.connect.rpc;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SessionStore;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.apache.spark.connect.proto.AddArtifactsRequest;
import org.apache.spark.connect.proto.AddArtifactsResponse;
import org.jspecify.annotations.Nullable;

/** Receives Python modules, and the parts of large local data, which are named by their SHA-256. */
final class ArtifactUpload implements StreamObserver<AddArtifactsRequest> {
  static final String NAME_PREFIX = "cache/";
  private static final Pattern MODULE_NAME =
      Pattern.compile("pyfiles/(\\w[\\w.-]{0,200}\\.(py|zip|egg|jar))");
  private static final long MAX_ARTIFACT_BYTES = 32 << 20;

  private final SessionStore sessions;
  private final StreamObserver<AddArtifactsResponse> observer;
  private final AddArtifactsResponse.Builder response = AddArtifactsResponse.newBuilder();
  private @Nullable Session session;
  private String name = "";
  private ByteString content = ByteString.EMPTY;
  private long missingChunkCount;
  private boolean hasFailed;

  ArtifactUpload(SessionStore sessions, StreamObserver<AddArtifactsResponse> observer) {
    this.sessions = sessions;
    this.observer = observer;
  }

  @Override
  public void onNext(AddArtifactsRequest request) {
    runStep(() -> handleRequest(request));
  }

  @Override
  public void onError(Throwable failure) {
    hasFailed = true;
  }

  @Override
  public void onCompleted() {
    runStep(
        () -> {
          checkComplete();
          observer.onNext(response.build());
          observer.onCompleted();
        });
  }

  private void runStep(Runnable step) {
    try {
      if (!hasFailed) {
        step.run();
      }
    } catch (RuntimeException e) {
      hasFailed = true;
      observer.onError(RpcErrors.convertFailure(e));
    }
  }

  private void handleRequest(AddArtifactsRequest request) {
    if (session == null) {
      session =
          sessions.openSession(
              TokenCheck.getCaller(),
              request.getUserContext().getUserId(),
              request.getSessionId(),
              request.getClientObservedServerSideSessionId());
      response.setSessionId(session.id()).setServerSideSessionId(session.serverId());
    }
    if (request.hasBeginChunk()) {
      beginArtifact(request.getBeginChunk().getName(), request.getBeginChunk().getNumChunks());
      appendChunk(request.getBeginChunk().getInitialChunk());
    } else if (request.hasChunk()) {
      appendChunk(request.getChunk());
    }
    for (AddArtifactsRequest.SingleChunkArtifact artifact : request.getBatch().getArtifactsList()) {
      beginArtifact(artifact.getName(), 1);
      appendChunk(artifact.getData());
    }
  }

  private void beginArtifact(String newName, long chunkCount) {
    checkComplete();
    if (!newName.startsWith(NAME_PREFIX) && !MODULE_NAME.matcher(newName).matches()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The artifact '%s' is not supported; only local data can be uploaded, and with pyfile=True a file whose name has letters, digits, _, - and ."
              .formatted(newName));
    }
    name = newName;
    missingChunkCount = chunkCount;
  }

  /** PySpark ignores {@code is_crc_successful}, so only an error tells its user of a mismatch. */
  private void appendChunk(AddArtifactsRequest.ArtifactChunk chunk) {
    CRC32 checksum = new CRC32();
    checksum.update(chunk.getData().asReadOnlyByteBuffer());
    if (checksum.getValue() != chunk.getCrc()) {
      throw createError(
          "has a chunk with the CRC-32 %d instead of %d; upload it again"
              .formatted(checksum.getValue(), chunk.getCrc()));
    }
    content = content.concat(chunk.getData());
    if (--missingChunkCount < 0 || content.size() > MAX_ARTIFACT_BYTES) {
      throw createError(
          "has an unannounced chunk, or over %d MiB".formatted(MAX_ARTIFACT_BYTES >> 20));
    }
    if (missingChunkCount == 0) {
      storeArtifact(Objects.requireNonNull(session));
      response.addArtifacts(
          AddArtifactsResponse.ArtifactSummary.newBuilder().setName(name).setIsCrcSuccessful(true));
      content = ByteString.EMPTY;
    }
  }

  private void storeArtifact(Session owner) {
    Matcher module = MODULE_NAME.matcher(name);
    if (module.matches()) {
      String uri = sessions.writeCode(owner, module.group(1), content.toByteArray());
      owner.updateRecord(
          record -> record.updatePython(python -> python.addModule(module.group(1), uri)));
    } else if (!name.equals(NAME_PREFIX + sessions.writeArtifact(owner, content.toByteArray()))) {
      throw createError("does not match its SHA-256");
    }
  }

  private void checkComplete() {
    if (missingChunkCount != 0) {
      throw createError("lacks %d chunks".formatted(missingChunkCount));
    }
  }

  private LinealException createError(String problem) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT, "The artifact '%s' %s".formatted(name, problem));
  }
}
