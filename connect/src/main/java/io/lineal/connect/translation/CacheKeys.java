package io.lineal.connect.translation;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.protobuf.CodedOutputStream;
import io.lineal.planner.session.CacheState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The keys by which a session caches DataFrames. One has the plan id, because two DataFrames with
 * the same text draw independently, and a digest, because each client process counts ids from 0.
 */
public final class CacheKeys {
  private CacheKeys() {}

  public static String formatFrameKey(Relation relation) {
    return formatFramePrefix(relation) + computeDigest(relation);
  }

  public static String formatCheckpointKey(String relationId) {
    return "checkpoint:" + relationId;
  }

  /** Returns the name of the table or view that {@code relation} merely reads, or null. */
  public static @Nullable String findQuotedTableName(Relation relation) {
    var table = relation.getRead().getNamedTable();
    return relation.getRead().hasNamedTable() && table.getOptionsCount() == 0
        ? Names.quotePath(table.getUnparsedIdentifier().strip())
        : null;
  }

  static String formatFramePrefix(Relation relation) {
    return "frame:" + relation.getCommon().getPlanId() + ":";
  }

  static String formatSplitKey(Relation input, long seed) {
    return CacheState.SPLIT_PREFIX + seed + ":" + computeDigest(input);
  }

  private static String computeDigest(Relation relation) {
    try (var stream =
        new HashingOutputStream(Hashing.murmur3_128(), OutputStream.nullOutputStream())) {
      CodedOutputStream output = CodedOutputStream.newInstance(stream);
      output.useDeterministicSerialization();
      relation.writeTo(output);
      output.flush();
      return stream.hash().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
