package io.lineal.core.table;

import java.util.List;

/** The changes that the leader applies in order, after a job's last commit and before its end. */
public record CatalogUpdate(String warehouse, List<CatalogChange> changes) {}
