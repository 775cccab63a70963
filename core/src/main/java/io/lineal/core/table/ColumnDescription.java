package io.lineal.core.table;

import io.lineal.core.type.DataType;
import org.jspecify.annotations.Nullable;

/** A column of a table or view, as DESCRIBE shows it. */
public record ColumnDescription(
    String name, DataType type, boolean isNotNull, @Nullable String comment) {}
