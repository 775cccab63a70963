package io.lineal.core.table;

import io.lineal.core.expression.Expression;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code rewrite_data_files}.
 *
 * @param predicate over the table's schema; only files that may match it are rewritten
 * @param sortFields null unless the rows are sorted; empty for the table's sort order
 */
public record CompactionRequest(
    @Nullable Expression predicate,
    @Nullable List<WriteOrder.SortField> sortFields,
    boolean isZOrder,
    Map<String, String> options) {}
