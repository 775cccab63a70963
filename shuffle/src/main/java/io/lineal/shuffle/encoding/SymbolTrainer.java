package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Learns a symbol table from a sample. Each round encodes the sample with the previous table, then
 * keeps the symbols, and concatenations of adjacent symbols, that cover the most bytes.
 */
final class SymbolTrainer {
  private static final int ROUND_COUNT = 7;
  private static final int MAX_SAMPLE_BYTES = 32 << 10;
  private static final int MIN_OCCURRENCE_COUNT = 2;

  /** A token is a code, or 256 plus the value of an escaped byte. */
  private static final int TOKEN_COUNT = 512;

  /** An escaped byte costs two codes, so single bytes are worth more than their length. */
  private static final int SINGLE_BYTE_WEIGHT = 4;

  private final SymbolEncoder encoder;
  private final int[] tokenCounts = new int[TOKEN_COUNT];
  private final int[] adjacentPairs = new int[MAX_SAMPLE_BYTES];
  private int pairCount;
  private int sampleByteCount;
  private int codeByteCount;
  private int stringCount;

  private SymbolTrainer(SymbolEncoder encoder, BytesColumn sample) {
    this.encoder = encoder;
    int[] rows = IntStream.range(0, sample.rowCount()).toArray();
    StringBlock block = new StringBlock();
    for (int offset = 0;
        offset < rows.length && sampleByteCount < MAX_SAMPLE_BYTES;
        offset += StringBlock.CAPACITY) {
      block.loadRows(sample, rows, offset, Math.min(rows.length - offset, StringBlock.CAPACITY));
      truncateStrings(block);
      block.encodeStrings(encoder);
      for (int i = 0; i < block.count; i++) {
        countTokens(block.bytes, block.starts[i], block.ends[i]);
      }
    }
  }

  static SymbolEncoder trainEncoder(BytesColumn sample) {
    List<Symbol> prefix = CommonPrefix.findSymbols(sample);
    SymbolEncoder encoder = new SymbolEncoder(new SymbolTable(prefix), prefix.size());
    for (int round = 1; round <= ROUND_COUNT; round++) {
      SymbolTable table = new SymbolTrainer(encoder, sample).selectSymbols(round < ROUND_COUNT);
      encoder = new SymbolEncoder(table, prefix.size());
    }
    return encoder;
  }

  /** Returns the mean encoded length of the sample's non-empty strings. */
  static double measureCodeLength(SymbolEncoder encoder, BytesColumn sample) {
    SymbolTrainer trainer = new SymbolTrainer(encoder, sample);
    return (double) trainer.codeByteCount / Math.max(1, trainer.stringCount);
  }

  private void truncateStrings(StringBlock block) {
    for (int i = 0; i < block.count; i++) {
      int length = Math.min(block.ends[i] - block.starts[i], MAX_SAMPLE_BYTES - sampleByteCount);
      block.ends[i] = block.starts[i] + length;
      sampleByteCount += length;
      stringCount += length > 0 ? 1 : 0;
    }
  }

  private void countTokens(byte[] codes, int start, int end) {
    codeByteCount += end - start;
    int previous = -1;
    int index = start;
    int prefixSymbolCount = encoder.getPrefix().size();
    while (index < end && (codes[index] & 0xFF) < prefixSymbolCount) {
      index++;
    }
    while (index < end) {
      int code = codes[index++] & 0xFF;
      int token = code == SymbolTable.ESCAPE_CODE ? 256 + (codes[index++] & 0xFF) : code;
      tokenCounts[token]++;
      if (previous >= 0) {
        adjacentPairs[pairCount++] = previous * TOKEN_COUNT + token;
      }
      previous = token;
    }
  }

  private SymbolTable selectSymbols(boolean concatenate) {
    Map<Symbol, Integer> gains = new HashMap<>();
    for (int token = 0; token < TOKEN_COUNT; token++) {
      if (tokenCounts[token] > 0) {
        addGain(gains, getSymbol(token), tokenCounts[token]);
      }
    }
    if (concatenate) {
      addPairGains(gains);
    }
    List<Map.Entry<Symbol, Integer>> candidates = new ArrayList<>(gains.entrySet());
    candidates.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    List<Symbol> symbols = new ArrayList<>(encoder.getPrefix());
    BitSet usedSlots = new BitSet(SymbolEncoder.HASH_SLOT_COUNT);
    for (int i = 0; i < candidates.size() && symbols.size() < SymbolTable.MAX_SYMBOL_COUNT; i++) {
      Symbol symbol = candidates.get(i).getKey();
      int slot = SymbolEncoder.getHashSlot(symbol.low());
      if (symbol.length() < SymbolEncoder.HASHED_LENGTH) {
        symbols.add(symbol);
      } else if (!usedSlots.get(slot)) {
        usedSlots.set(slot);
        symbols.add(symbol);
      }
    }
    return new SymbolTable(symbols);
  }

  private void addPairGains(Map<Symbol, Integer> gains) {
    int[] occurrenceCounts = new int[TOKEN_COUNT * TOKEN_COUNT];
    for (int i = 0; i < pairCount; i++) {
      occurrenceCounts[adjacentPairs[i]]++;
    }
    for (int i = 0; i < pairCount; i++) {
      int pair = adjacentPairs[i];
      if (occurrenceCounts[pair] >= MIN_OCCURRENCE_COUNT) {
        addPairGain(
            gains,
            getSymbol(pair / TOKEN_COUNT),
            getSymbol(pair % TOKEN_COUNT),
            occurrenceCounts[pair]);
        occurrenceCounts[pair] = 0;
      }
    }
  }

  private static void addPairGain(
      Map<Symbol, Integer> gains, Symbol first, Symbol second, int occurrenceCount) {
    if (first.length() < Symbol.MAX_LENGTH) {
      addGain(gains, first.appendSymbol(second), occurrenceCount);
    }
  }

  private static void addGain(Map<Symbol, Integer> gains, Symbol symbol, int occurrenceCount) {
    int weight = symbol.length() == 1 ? SINGLE_BYTE_WEIGHT : symbol.length();
    gains.merge(symbol, weight * occurrenceCount, Integer::sum);
  }

  private Symbol getSymbol(int token) {
    return token < 256 ? encoder.getTable().getSymbols().get(token) : new Symbol(token - 256, 0, 1);
  }
}
