package io.lineal.connect.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.lineal.connect.execution.Operations;
import io.lineal.connect.session.ConfigRequests;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SessionStore;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.connect.proto.AddArtifactsRequest;
import org.apache.spark.connect.proto.AddArtifactsResponse;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.ArtifactStatusesRequest;
import org.apache.spark.connect.proto.ArtifactStatusesResponse;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.ConfigResponse;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.FetchErrorDetailsRequest;
import org.apache.spark.connect.proto.InterruptRequest;
import org.apache.spark.connect.proto.InterruptResponse;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.apache.spark.connect.proto.ReleaseExecuteRequest;
import org.apache.spark.connect.proto.ReleaseExecuteResponse;
import org.apache.spark.connect.proto.ReleaseSessionRequest;
import org.apache.spark.connect.proto.ReleaseSessionResponse;
import org.apache.spark.connect.proto.UserContext;

/** The methods of {@code spark.connect.SparkConnectService}. Any other is UNIMPLEMENTED. */
record ConnectService(SessionStore sessions, Operations operations, Executor executor) {
  private static final String NAME = "spark.connect.SparkConnectService";

  /** Each DataFrame method nests two messages. */
  private static final int MAX_MESSAGE_DEPTH = 10_000;

  ServerServiceDefinition createDefinition() {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(NAME);
    addStream(service, "ExecutePlan", ExecutePlanRequest.getDefaultInstance(), this::executePlan);
    addStream(
        service,
        "ReattachExecute",
        ReattachExecuteRequest.getDefaultInstance(),
        this::resumeOperation);
    addUnary(service, "AnalyzePlan", AnalyzePlanRequest.getDefaultInstance(), this::analyzePlan);
    addUnary(service, "Config", ConfigRequest.getDefaultInstance(), this::handleConfig);
    addUnary(
        service, "Interrupt", InterruptRequest.getDefaultInstance(), this::interruptOperations);
    addUnary(
        service,
        "ReleaseExecute",
        ReleaseExecuteRequest.getDefaultInstance(),
        this::releaseOperation);
    addUnary(
        service,
        "ReleaseSession",
        ReleaseSessionRequest.getDefaultInstance(),
        this::releaseSession);
    addUnary(
        service,
        "ArtifactStatus",
        ArtifactStatusesRequest.getDefaultInstance(),
        this::findArtifacts);
    addUnary(
        service,
        "FetchErrorDetails",
        FetchErrorDetailsRequest.getDefaultInstance(),
        RpcErrors::fetchDetails);
    service.addMethod(
        describeMethod(
            "AddArtifacts",
            MethodType.CLIENT_STREAMING,
            ProtoLiteUtils.marshaller(AddArtifactsRequest.getDefaultInstance()),
            AddArtifactsResponse.getDefaultInstance()),
        ServerCalls.asyncClientStreamingCall(observer -> new ArtifactUpload(sessions, observer)));
    return service.build();
  }

  private void executePlan(ExecutePlanRequest request, Consumer<ExecutePlanResponse> sink) {
    operations.executePlan(
        openSession(
            request.getUserContext(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId()),
        request,
        sink);
  }

  private void resumeOperation(ReattachExecuteRequest request, Consumer<ExecutePlanResponse> sink) {
    operations.resumeOperation(
        () ->
            openSession(
                request.getUserContext(),
                request.getSessionId(),
                request.getClientObservedServerSideSessionId()),
        request,
        sink);
  }

  private AnalyzePlanResponse analyzePlan(AnalyzePlanRequest request) {
    Session session =
        openSession(
            request.getUserContext(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    return operations
        .analyzePlan(session, request)
        .setSessionId(session.id())
        .setServerSideSessionId(session.serverId())
        .build();
  }

  private ConfigResponse handleConfig(ConfigRequest request) {
    Session session =
        openSession(
            request.getUserContext(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    return ConfigResponse.newBuilder()
        .setSessionId(session.id())
        .setServerSideSessionId(session.serverId())
        .addAllPairs(ConfigRequests.handleOperation(session, request.getOperation()))
        .build();
  }

  private InterruptResponse interruptOperations(InterruptRequest request) {
    Session session =
        openSession(
            request.getUserContext(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    return InterruptResponse.newBuilder()
        .setSessionId(session.id())
        .setServerSideSessionId(session.serverId())
        .addAllInterruptedIds(operations.interruptOperations(session, request))
        .build();
  }

  /** No response is retained, so only the release of a whole operation has an effect. */
  private ReleaseExecuteResponse releaseOperation(ReleaseExecuteRequest request) {
    Session session =
        request.hasReleaseAll()
            ? sessions.findSession(
                TokenCheck.getCaller(),
                request.getUserContext().getUserId(),
                request.getSessionId())
            : null;
    if (session != null) {
      operations.releaseOperation(session, request.getOperationId());
    }
    return ReleaseExecuteResponse.newBuilder()
        .setSessionId(request.getSessionId())
        .setOperationId(request.getOperationId())
        .build();
  }

  private ReleaseSessionResponse releaseSession(ReleaseSessionRequest request) {
    Session session =
        sessions.findSession(
            TokenCheck.getCaller(), request.getUserContext().getUserId(), request.getSessionId());
    if (session != null) {
      operations.interruptSession(session);
      sessions.deleteSession(session);
    }
    return ReleaseSessionResponse.newBuilder().setSessionId(request.getSessionId()).build();
  }

  private ArtifactStatusesResponse findArtifacts(ArtifactStatusesRequest request) {
    Session session =
        openSession(
            request.getUserContext(),
            request.getSessionId(),
            request.getClientObservedServerSideSessionId());
    ArtifactStatusesResponse.Builder response =
        ArtifactStatusesResponse.newBuilder()
            .setSessionId(session.id())
            .setServerSideSessionId(session.serverId());
    for (String name : request.getNamesList()) {
      boolean exists =
          name.startsWith(ArtifactUpload.NAME_PREFIX)
              && sessions.hasArtifact(session, name.substring(ArtifactUpload.NAME_PREFIX.length()));
      response.putStatuses(
          name, ArtifactStatusesResponse.ArtifactStatus.newBuilder().setExists(exists).build());
    }
    return response.build();
  }

  private Session openSession(UserContext user, String sessionId, String observedServerId) {
    return sessions.openSession(
        TokenCheck.getCaller(), user.getUserId(), sessionId, observedServerId);
  }

  private <Q extends MessageLite> void addStream(
      ServerServiceDefinition.Builder service,
      String name,
      Q prototype,
      BiConsumer<Q, Consumer<ExecutePlanResponse>> handler) {
    service.addMethod(
        describeMethod(
            name,
            MethodType.SERVER_STREAMING,
            new BytesMarshaller(),
            ExecutePlanResponse.getDefaultInstance()),
        ServerCalls.asyncServerStreamingCall(
            (request, observer) -> {
              var stream =
                  new ResponseStream<>((ServerCallStreamObserver<ExecutePlanResponse>) observer);
              executor.execute(
                  Context.current()
                      .wrap(
                          () ->
                              runCall(
                                  observer,
                                  () -> handler.accept(parseRequest(request, prototype), stream))));
            }));
  }

  private static <Q extends MessageLite> void addUnary(
      ServerServiceDefinition.Builder service,
      String name,
      Q prototype,
      Function<Q, MessageLite> handler) {
    service.addMethod(
        ConnectService.<byte[], MessageLite>describeMethod(
            name, MethodType.UNARY, new BytesMarshaller(), prototype),
        ServerCalls.asyncUnaryCall(
            (request, observer) ->
                runCall(
                    observer,
                    () -> observer.onNext(handler.apply(parseRequest(request, prototype))))));
  }

  private static void runCall(StreamObserver<?> observer, Runnable call) {
    try {
      call.run();
      observer.onCompleted();
    } catch (Throwable e) {
      observer.onError(RpcErrors.convertFailure(e));
    }
  }

  /** gRPC's own parsing would tell the client nothing about the cause of a failure. */
  @SuppressWarnings("unchecked")
  private static <Q extends MessageLite> Q parseRequest(byte[] content, Q prototype) {
    CodedInputStream input = CodedInputStream.newInstance(content);
    input.setRecursionLimit(MAX_MESSAGE_DEPTH);
    try {
      return (Q) prototype.getParserForType().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The request is malformed, or nests over %d messages: %s"
              .formatted(MAX_MESSAGE_DEPTH, e.getMessage()),
          e);
    }
  }

  /**
   * A server only writes responses, for which the class of {@code responsePrototype} is irrelevant.
   */
  private static <Q, R extends MessageLite> MethodDescriptor<Q, R> describeMethod(
      String name,
      MethodType type,
      MethodDescriptor.Marshaller<Q> requestMarshaller,
      R responsePrototype) {
    return MethodDescriptor.newBuilder(
            requestMarshaller, ProtoLiteUtils.marshaller(responsePrototype))
        .setFullMethodName(MethodDescriptor.generateFullMethodName(NAME, name))
        .setType(type)
        .build();
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] content) {
      return new ByteArrayInputStream(content);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
