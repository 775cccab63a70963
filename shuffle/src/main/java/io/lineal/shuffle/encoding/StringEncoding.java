package io.lineal.shuffle.encoding;

/** How one run stores a string column. The header chunk starts with the constant's tag. */
final class StringEncoding {
  /** The header holds the entries, and a page the packed ids. */
  static final int DICTIONARY = 0;

  /** A page holds the packed lengths plus one, or 0 for NULL, and then the bytes. */
  static final int PLAIN = 1;

  /** The header holds a symbol table, and a page is like PLAIN with the bytes compressed. */
  static final int SYMBOLS = 2;

  /** A page is a PLAIN page, compressed by {@link ChunkCompressor}. */
  static final int ZSTD = 3;

  private StringEncoding() {}
}
