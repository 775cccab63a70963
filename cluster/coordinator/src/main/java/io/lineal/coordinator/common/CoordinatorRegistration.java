package io.lineal.coordinator.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's heartbeat in the store. It decides when a takeover is tried; safety comes from
 * the fenced log alone.
 *
 * @param url null if the coordinator serves no HTTP
 * @param sequence increases with each heartbeat
 * @param workerCount the workers that are connected to it; they connect to standbys too
 * @param unwritableUri a table's directory in which this leader's writes fail
 * @param mayBeEmpty whether that directory is to get its first table
 * @param isQuiet whether this leader has had no job lately, so that its next heartbeat may be late
 */
public record CoordinatorRegistration(
    String coordinatorId,
    @Nullable String url,
    String controlAddress,
    long pid,
    long sequence,
    int workerCount,
    @Nullable String unwritableUri,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayBeEmpty,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isQuiet) {}
