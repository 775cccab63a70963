package io.lineal.connect.session;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.KeyValue;
import org.jspecify.annotations.Nullable;

/** Answers {@code spark.conf}. */
public final class ConfigRequests {
  private ConfigRequests() {}

  public static List<KeyValue> handleOperation(Session session, ConfigRequest.Operation operation) {
    Map<String, String> values = session.listProperties();
    List<KeyValue> pairs = new ArrayList<>();
    switch (operation.getOpTypeCase()) {
      case SET -> {
        // The builder's properties arrive with the flag "silent", and are checked all the same.
        Map<String, String> assignments = new HashMap<>();
        operation
            .getSet()
            .getPairsList()
            .forEach(pair -> assignments.put(pair.getKey(), pair.getValue()));
        session.updateProperties(
            properties -> SparkProperties.assignProperties(properties, assignments));
      }
      case UNSET ->
          session.updateProperties(
              properties -> operation.getUnset().getKeysList().forEach(properties::remove));
      case GET -> {
        for (String key : operation.getGet().getKeysList()) {
          if (!values.containsKey(key)) {
            throw new ConnectException(
                ConnectException.PROPERTY_NOT_FOUND, "The property %s is not set".formatted(key));
          }
          pairs.add(createPair(key, values.get(key)));
        }
      }
      case GET_OPTION ->
          operation
              .getGetOption()
              .getKeysList()
              .forEach(key -> pairs.add(createPair(key, values.get(key))));
      case GET_WITH_DEFAULT -> {
        // As in Spark, the caller's default precedes the server's.
        Map<String, String> assigned = session.getRecord().properties();
        for (KeyValue pair : operation.getGetWithDefault().getPairsList()) {
          String value = assigned.get(pair.getKey());
          pairs.add(value == null ? pair : createPair(pair.getKey(), value));
        }
      }
      case GET_ALL -> {
        String prefix = operation.getGetAll().getPrefix();
        values.forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                pairs.add(createPair(key.substring(prefix.length()), value));
              }
            });
      }
      case IS_MODIFIABLE ->
          operation
              .getIsModifiable()
              .getKeysList()
              .forEach(
                  key ->
                      pairs.add(
                          createPair(key, String.valueOf(SparkProperties.isModifiable(key)))));
      case OPTYPE_NOT_SET ->
          throw new LinealException(
              ErrorCode.SQL_UNSUPPORTED, "The configuration request has no known operation");
    }
    return pairs;
  }

  private static KeyValue createPair(String key, @Nullable String value) {
    KeyValue.Builder pair = KeyValue.newBuilder().setKey(key);
    return (value == null ? pair : pair.setValue(value)).build();
  }
}
