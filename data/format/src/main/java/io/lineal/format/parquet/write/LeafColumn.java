package io.lineal.format.parquet.write;

import io.lineal.core.type.DataType;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/** A primitive column of a file that is being written. */
record LeafColumn(
    List<String> path,
    DataType type,
    SchemaElement element,
    int definitionLevel,
    int repetitionLevel) {}
