package io.lineal.core.file;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What schema inference has assumed about plain files without proof. The planner refuses a script
 * whose result depends on an assumption.
 *
 * @param mixedTextsByPath by dotted path, in which an array's element is named {@code element}
 * @param layout null if there is no guess, or if an option or a column name has confirmed it
 */
public record SchemaGuesses(Map<String, MixedText> mixedTextsByPath, @Nullable LayoutGuess layout) {
  public static final SchemaGuesses NONE = new SchemaGuesses(Map.of(), null);

  /**
   * A STRING column or field whose values are mostly numbers or dates. Its text order differs from
   * their order: {@code '9' > '10'}.
   *
   * @param value the first value that rules out a numeric or temporal type
   * @param remedy the table options that settle the type, as a sentence
   * @param commonMask the {@link #maskDigits} of every value, such as {@code 00000} for postal
   *     codes, in which case both orders are equal; null if values differ or are outside the sample
   */
  public record MixedText(String value, String remedy, @Nullable String commonMask) {
    /** Replaces each ASCII digit with 0. */
    public static String maskDigits(String text) {
      char[] mask = text.toCharArray();
      for (int i = 0; i < mask.length; i++) {
        mask[i] = mask[i] >= '0' && mask[i] <= '9' ? '0' : mask[i];
      }
      return new String(mask);
    }
  }

  /**
   * An assumption about which of a CSV file's first lines are a title, a header or data.
   *
   * @param message names the option that confirms or corrects the assumption
   * @param isDisplayable whether {@code SELECT *} may return the rows: the column types support the
   *     assumption, and the result shows each line, either as column names or as a row
   */
  public record LayoutGuess(ErrorCode code, String message, boolean isDisplayable) {
    public LayoutGuess(LinealException error, boolean isDisplayable) {
      this(error.getCode(), String.valueOf(error.getMessage()), isDisplayable);
    }

    public LinealException error() {
      return new LinealException(code, message);
    }
  }

  public SchemaGuesses confirmLayout() {
    return new SchemaGuesses(mixedTextsByPath, null);
  }

  /** Returns the guesses for a table with values outside the sample, whose masks are unknown. */
  public SchemaGuesses removeMasks() {
    Map<String, MixedText> entries = new HashMap<>(mixedTextsByPath);
    entries.replaceAll((_, text) -> new MixedText(text.value(), text.remedy(), null));
    return new SchemaGuesses(entries, layout);
  }

  /** Replaces the entry of {@code path}, or removes it if {@code mixedText} is null. */
  public SchemaGuesses withMixedText(String path, @Nullable MixedText mixedText) {
    Map<String, MixedText> entries = new HashMap<>(mixedTextsByPath);
    entries.compute(path, (_, _) -> mixedText);
    return new SchemaGuesses(entries, layout);
  }
}
