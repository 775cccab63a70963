package io.lineal.coordinator.access;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a token may do; {@link Permissions} has the rules. */
public enum Role {
  @JsonProperty("read")
  READ,
  @JsonProperty("write")
  WRITE,
  @JsonProperty("admin")
  ADMIN
}
