package io.lineal.planner.analyzer.statement;

import io.lineal.core.text.TypeParser;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The procedures of Iceberg's namespace {@code system}, with their parameters and result columns.
 */
enum Procedure {
  ROLLBACK_TO_SNAPSHOT(
      "table snapshot_id", "previous_snapshot_id:BIGINT current_snapshot_id:BIGINT"),
  ROLLBACK_TO_TIMESTAMP(
      "table timestamp", "previous_snapshot_id:BIGINT current_snapshot_id:BIGINT"),
  SET_CURRENT_SNAPSHOT(
      "table snapshot_id ref", "previous_snapshot_id:BIGINT current_snapshot_id:BIGINT"),
  CHERRYPICK_SNAPSHOT("table snapshot_id", "source_snapshot_id:BIGINT current_snapshot_id:BIGINT"),
  PUBLISH_CHANGES("table wap_id", "source_snapshot_id:BIGINT current_snapshot_id:BIGINT"),
  FAST_FORWARD("table branch to", "branch_updated:STRING previous_ref:BIGINT updated_ref:BIGINT"),
  REWRITE_DATA_FILES(
      "table strategy sort_order options where branch",
      "rewritten_data_files_count:INT added_data_files_count:INT rewritten_bytes_count:BIGINT failed_data_files_count:INT removed_delete_files_count:INT"),
  REWRITE_MANIFESTS(
      "table use_caching spec_id", "rewritten_manifests_count:INT added_manifests_count:INT"),
  EXPIRE_SNAPSHOTS(
      "table older_than retain_last max_concurrent_deletes stream_results snapshot_ids clean_expired_metadata",
      "deleted_data_files_count:BIGINT deleted_position_delete_files_count:BIGINT deleted_equality_delete_files_count:BIGINT deleted_manifest_files_count:BIGINT deleted_manifest_lists_count:BIGINT deleted_statistics_files_count:BIGINT");

  private final String parameters;
  private final String columns;

  Procedure(String parameters, String columns) {
    this.parameters = parameters;
    this.columns = columns;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<String> listParameters() {
    return List.of(parameters.split(" ", -1));
  }

  List<Field> listResultFields() {
    return Stream.of(columns.split(" ", -1))
        .map(column -> column.split(":", 2))
        .map(parts -> new Field(parts[0], TypeParser.parseType(parts[1])))
        .toList();
  }
}
