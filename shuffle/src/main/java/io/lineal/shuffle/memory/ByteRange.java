package io.lineal.shuffle.memory;

/** The bytes {@code bytes[offset .. offset + length)}. */
public record ByteRange(byte[] bytes, int offset, int length) {}
