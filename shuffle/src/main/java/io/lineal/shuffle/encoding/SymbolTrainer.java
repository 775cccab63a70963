package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import io.lineal.shuffle.encoding.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns a symbol table from a sample. Each round encodes the sample with the previous table, then
 * keeps the symbols, and concatenations of adjacent symbols, that cover the most bytes.
 */
final class SymbolTrainer {
  private static final int ROUND_COUNT = 6;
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

  private SymbolTrainer(SymbolEncoder encoder, BytesColumn sample) {
    this.encoder = encoder;
    byte[] codes = new byte[2 * MAX_SAMPLE_BYTES];
    for (int row = 0; row < sample.rowCount() && sampleByteCount < MAX_SAMPLE_BYTES; row++) {
      int start = sample.offsets()[row];
      int length = Math.min(sample.getLength(row), MAX_SAMPLE_BYTES - sampleByteCount);
      int codeLength = encoder.encodeString(sample.bytes(), start, start + length, codes, 0);
      countTokens(codes, codeLength);
      sampleByteCount += length;
      codeByteCount += codeLength;
    }
  }

  static SymbolEncoder trainEncoder(BytesColumn sample) {
    SymbolEncoder encoder = new SymbolEncoder(new SymbolTable(List.of()));
    for (int round = 1; round <= ROUND_COUNT; round++) {
      encoder =
          new SymbolEncoder(new SymbolTrainer(encoder, sample).selectSymbols(round < ROUND_COUNT));
    }
    return encoder;
  }

  /** Returns the encoded size of the sample divided by its plain size. */
  static double measureRatio(SymbolEncoder encoder, BytesColumn sample) {
    SymbolTrainer trainer = new SymbolTrainer(encoder, sample);
    return (double) trainer.codeByteCount / Math.max(1, trainer.sampleByteCount);
  }

  private void countTokens(byte[] codes, int length) {
    int previous = -1;
    int index = 0;
    while (index < length) {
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
    List<Symbol> symbols = new ArrayList<>();
    BitSet usedSlots = new BitSet(SymbolEncoder.HASH_SLOT_COUNT);
    for (int i = 0; i < candidates.size() && symbols.size() < SymbolTable.MAX_SYMBOL_COUNT; i++) {
      Symbol symbol = candidates.get(i).getKey();
      int slot = SymbolEncoder.getHashSlot(symbol.bits());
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
    if (first.length() < SymbolTable.MAX_SYMBOL_LENGTH) {
      long bits = first.bits() | second.bits() << (Byte.SIZE * first.length());
      int length = Math.min(first.length() + second.length(), SymbolTable.MAX_SYMBOL_LENGTH);
      addGain(gains, new Symbol(bits, length), occurrenceCount);
    }
  }

  private static void addGain(Map<Symbol, Integer> gains, Symbol symbol, int occurrenceCount) {
    int weight = symbol.length() == 1 ? SINGLE_BYTE_WEIGHT : symbol.length();
    gains.merge(symbol, weight * occurrenceCount, Integer::sum);
  }

  private Symbol getSymbol(int token) {
    return token < 256 ? encoder.getTable().getSymbol(token) : new Symbol(token - 256, 1);
  }
}
