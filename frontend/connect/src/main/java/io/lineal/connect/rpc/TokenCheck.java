package io.lineal.connect.rpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.access.ClientTokens;
import java.util.Objects;

/** Refuses a call without a client token before its request is read, and notes the caller. */
record TokenCheck(ClientTokens tokens) implements ServerInterceptor {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> USER_AGENT =
      Metadata.Key.of("user-agent", Metadata.ASCII_STRING_MARSHALLER);
  private static final Context.Key<Boolean> IS_PYTHON = Context.keyWithDefault("is-python", false);
  private static final Context.Key<Caller> CALLER = Context.key("caller");

  static Caller getCaller() {
    return Objects.requireNonNull(CALLER.get());
  }

  static boolean isPythonClient() {
    return IS_PYTHON.get();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Caller caller = tokens.findCaller(headers.get(AUTHORIZATION));
    if (caller == null) {
      call.close(
          Status.UNAUTHENTICATED.withDescription(
              "The client token is missing or wrong; connect to sc://HOST:PORT/;token=TOKEN"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    boolean isPython = String.valueOf(headers.get(USER_AGENT)).contains("grpc-python");
    return Contexts.interceptCall(
        Context.current().withValues(IS_PYTHON, isPython, CALLER, caller), call, headers, next);
  }
}
