package io.lineal.connect.translation;

import io.lineal.connect.arrow.ArrowRows;
import io.lineal.core.table.ColumnDescription;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.connect.proto.Catalog;
import org.jspecify.annotations.Nullable;

/** What a translation needs from its session. */
public interface QueryRunner {
  /** Returns the columns of a query, and runs no job. */
  List<ColumnDescription> describeQuery(String sql);

  /** Runs a query, and returns its rows as {@code JavaValues}. They must be small once mapped. */
  List<List<@Nullable Object>> collectRows(
      String sql, UnaryOperator<List<@Nullable Object>> rowMapper);

  /** Runs {@code inference} once per listing of a reader that this request has described. */
  List<Integer> loadIntColumns(String readerKey, Supplier<List<Integer>> inference);

  /**
   * Returns the result of a {@code spark.catalog} request that is the input of another relation.
   */
  ArrowRows readCatalog(Catalog request);

  /** Returns a name for the table {@code name} that no temporary view hides. */
  String qualifyTableName(String name);

  /** Returns whether a table has partition fields, and runs no job. */
  boolean isPartitioned(String quotedName);

  /** Returns whether the session has registered a function with {@code asNondeterministic}. */
  boolean hasNondeterministicFunction();

  /** Returns the keys of the session's cached relations. */
  Set<String> listCacheKeys();

  /** Returns the key, after {@code prefix}, of the rows that a part of a split reads. */
  String registerSplitPart(String prefix, long planId, double lowerBound, double upperBound);

  /** Reports the id of a relation that is no part of a split. */
  void closeSplits(long planId);

  /** Returns the data that the client has uploaded under the SHA-256 {@code hash}. */
  byte[] readArtifact(String hash);

  /**
   * Stores Parquet files for the rest of the session, unless it has them under {@code key}, and
   * returns their directory.
   */
  String storeFiles(String key, List<Supplier<byte[]>> files);

  /** Stores a pickled function for the rest of the session, and returns its URI. */
  String storeCode(byte[] code);

  /** Returns the session's value of a Spark property, or else its default. */
  @Nullable String getConfiguration(String key);
}
