package io.lineal.shuffle.format.memory;

/** The bytes {@code bytes[offset .. offset + length)}. */
public record ByteRange(byte[] bytes, int offset, int length) {}
