package io.lineal.connect.translation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The keys by which a session caches DataFrames. One has the plan id, because two DataFrames with
 * the same text draw independently, and a digest, because each client process counts ids from 0.
 */
public final class CacheKeys {
  /** Every pickled function names the class of its result type. */
  private static final byte[] PICKLE_MARKER =
      "pyspark.sql.types".getBytes(StandardCharsets.US_ASCII);

  private static final byte PICKLE_FIRST_BYTE = (byte) 0x80;
  private static final byte PICKLE_LAST_BYTE = '.';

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

  static String formatSplitPrefix(Relation input, long seed) {
    return "split:" + seed + ":" + computeDigest(input) + ":";
  }

  private static String computeDigest(Relation relation) {
    byte[] bytes = new byte[relation.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      relation.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Hasher hasher = Hashing.murmur3_128().newHasher();
    hashField(bytes, hasher);
    return hasher.hash().toString();
  }

  /**
   * Omits pickles, because the client creates them for each action from the current values of the
   * function's variables. The generated classes have no reflection, so this walks the wire format.
   */
  private static void hashField(byte[] field, Hasher hasher) {
    if (Bytes.indexOf(field, PICKLE_MARKER) < 0) {
      hasher.putInt(field.length).putBytes(field);
    } else if (field[0] != PICKLE_FIRST_BYTE || field[field.length - 1] != PICKLE_LAST_BYTE) {
      CodedInputStream input = CodedInputStream.newInstance(field);
      try {
        for (int start = 0, tag; (tag = input.readTag()) != 0; start = input.getTotalBytesRead()) {
          if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            hashField(input.readByteArray(), hasher.putInt(tag));
          } else {
            input.skipField(tag);
            hasher.putBytes(field, start, input.getTotalBytesRead() - start);
          }
        }
      } catch (IOException _) {
        // The field is a string that contains the marker.
        hasher.putInt(field.length).putBytes(field);
      }
    }
  }
}
