package io.lineal.core.type;

/** A named column or struct field. Every field is nullable. */
public record Field(String name, DataType type) {}
