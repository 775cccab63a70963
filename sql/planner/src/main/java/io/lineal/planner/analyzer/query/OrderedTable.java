package io.lineal.planner.analyzer.query;

import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ForwardingTable;
import java.util.List;

/** The table of a cache, which stores the keys of {@link SourceOrder} in {@code keyFields}. */
record OrderedTable(Catalog.Table table, List<Integer> keyFields) implements ForwardingTable {}
