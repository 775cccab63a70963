package io.lineal.format.text;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Converts text of another character set to UTF-8, and fails on malformed bytes. */
final class TranscodingInputStream extends InputStream {
  private final Reader reader;
  private final char[] characters = new char[16 << 10];
  private final ByteArrayOutputStream encoded = new ByteArrayOutputStream();
  private final Writer writer = new OutputStreamWriter(encoded, StandardCharsets.UTF_8);
  private ByteArrayInputStream pending = new ByteArrayInputStream(new byte[0]);

  TranscodingInputStream(InputStream source, Charset encoding) {
    reader = new InputStreamReader(source, encoding.newDecoder());
  }

  @Override
  public int read() throws IOException {
    return fillPending() ? pending.read() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return fillPending() ? pending.read(target, offset, length) : -1;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private boolean fillPending() throws IOException {
    while (pending.available() == 0) {
      int count = reader.read(characters);
      if (count < 0) {
        return false;
      }
      encoded.reset();
      writer.write(characters, 0, count);
      writer.flush();
      pending = new ByteArrayInputStream(encoded.toByteArray());
    }
    return true;
  }
}
