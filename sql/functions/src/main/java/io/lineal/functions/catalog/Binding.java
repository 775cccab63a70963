package io.lineal.functions.catalog;

import io.lineal.core.type.DataType;
import java.util.List;

/** The parameter and result types of an overload for particular arguments. */
public record Binding(List<DataType> argumentTypes, DataType resultType) {}
