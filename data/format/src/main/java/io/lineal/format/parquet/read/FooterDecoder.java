package io.lineal.format.parquet.read;

import io.lineal.core.Heap;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Decodes a footer whose column chunks stay serialized until they are accessed. As objects they
 * take ten times their stored size, and a scan needs only those of its columns and row groups.
 */
final class FooterDecoder {
  /** {@code rowGroupBytes} has the compressed size of each row group's column chunks. */
  record Footer(FileMetaData metadata, long[] rowGroupBytes) {}

  private interface ListReader {
    void readList() throws TException;
  }

  // The shaded library omits the class TType.
  private static final byte STOP_TYPE = 0;
  private static final byte LIST_TYPE = 15;

  /** The compact protocol's header of a list with no structures. */
  private static final int EMPTY_LIST = 0x0C;

  /** The heap that a stored byte takes as part of an object. */
  private static final int EXPANSION_FACTOR = 12;

  private static final class ChunkList extends AbstractList<ColumnChunk> implements RandomAccess {
    private final byte[] bytes;

    /** The start of each chunk, and then the end of the last. */
    private final int[] offsets;

    private long compressedBytes;

    ChunkList(byte[] bytes, int[] offsets) {
      this.bytes = bytes;
      this.offsets = offsets;
    }

    @Override
    public ColumnChunk get(int index) {
      int length = offsets[index + 1] - offsets[index];
      try {
        return readChunk(createProtocol(new ByteArrayInputStream(bytes, offsets[index], length)));
      } catch (TException e) {
        throw new IllegalStateException("Column chunk " + index + " was decoded before", e);
      }
    }

    @Override
    public int size() {
      return offsets.length - 1;
    }
  }

  private final byte[] bytes;
  private final int end;
  private final String description;
  private final ByteArrayInputStream input;
  private final TProtocol protocol;
  private final List<ChunkList> chunkLists = new ArrayList<>();

  /** The footer up to {@code copiedEnd}, with empty lists of column chunks. */
  private final ByteArrayOutputStream outline = new ByteArrayOutputStream();

  private int copiedEnd;

  private FooterDecoder(byte[] bytes, int offset, int length, String description)
      throws TException {
    this.bytes = bytes;
    this.description = description;
    end = offset + length;
    copiedEnd = offset;
    input = new ByteArrayInputStream(bytes, offset, length);
    protocol = createProtocol(input);
  }

  /** The result refers to {@code bytes}. {@code description} names the footer in an error. */
  static Footer decodeFooter(byte[] bytes, int offset, int length, String description)
      throws IOException {
    try {
      return new FooterDecoder(bytes, offset, length, description).readFooter();
    } catch (TException e) {
      throw new IOException("Cannot decode the file's metadata: " + e.getMessage(), e);
    }
  }

  private Footer readFooter() throws TException, IOException {
    readStructure(FileMetaData._Fields.ROW_GROUPS.getThriftFieldId(), this::readRowGroups);
    copyOutline(getPosition());
    FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(outline.toByteArray()));
    if (metadata.getRow_groupsSize() != chunkLists.size()) {
      throw new MalformedDataException("the footer repeats a list of row groups or columns");
    }
    for (int i = 0; i < chunkLists.size(); i++) {
      metadata.getRow_groups().get(i).setColumns(chunkLists.get(i));
    }
    return new Footer(
        metadata, chunkLists.stream().mapToLong(chunks -> chunks.compressedBytes).toArray());
  }

  /** Skips all fields of a structure but the list with {@code fieldId}. */
  private void readStructure(short fieldId, ListReader reader) throws TException {
    protocol.readStructBegin();
    for (TField field = protocol.readFieldBegin();
        field.type != STOP_TYPE;
        field = protocol.readFieldBegin()) {
      if (field.id == fieldId && field.type == LIST_TYPE) {
        reader.readList();
      } else {
        TProtocolUtil.skip(protocol, field.type);
      }
    }
    protocol.readStructEnd();
  }

  private void readRowGroups() throws TException {
    for (int count = protocol.readListBegin().size; count > 0; count--) {
      readStructure(RowGroup._Fields.COLUMNS.getThriftFieldId(), this::readChunks);
    }
  }

  private void readChunks() throws TException {
    copyOutline(getPosition());
    outline.write(EMPTY_LIST);
    ChunkList chunks = new ChunkList(bytes, Heap.allocateInts(protocol.readListBegin().size + 1));
    for (int i = 0; i < chunks.size(); i++) {
      chunks.offsets[i] = getPosition();
      ColumnChunk chunk = readChunk(protocol);
      if (!chunk.isSetMeta_data()
          || chunk.isSetCrypto_metadata()
          || (chunk.isSetFile_path() && !chunk.getFile_path().isEmpty())) {
        throw new MalformedDataException(
            "encrypted columns and columns in other files are not supported");
      }
      chunks.compressedBytes += chunk.getMeta_data().getTotal_compressed_size();
    }
    copiedEnd = getPosition();
    chunks.offsets[chunks.size()] = copiedEnd;
    chunkLists.add(chunks);
  }

  private void copyOutline(int position) {
    int length = position - copiedEnd;
    Heap.checkAvailableBytes(description, EXPANSION_FACTOR * ((long) outline.size() + length));
    outline.write(bytes, copiedEnd, length);
  }

  private int getPosition() {
    return end - input.available();
  }

  private static ColumnChunk readChunk(TProtocol protocol) throws TException {
    ColumnChunk chunk = new ColumnChunk();
    chunk.read(protocol);
    return chunk;
  }

  /** No string or list is longer than the input, whatever a damaged length states. */
  private static TProtocol createProtocol(ByteArrayInputStream input) throws TException {
    return new TCompactProtocol(
        new TIOStreamTransport(input), input.available(), input.available());
  }
}
