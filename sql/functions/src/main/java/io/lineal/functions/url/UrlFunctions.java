package io.lineal.functions.url;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.MalformedUtf8;
import io.lineal.functions.string.Utf8;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

public final class UrlFunctions {
  private UrlFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("URL functions");
    family
        .define("parse_url(STRING, STRING, STRING?) -> STRING", FALLIBLE)
        .requireLosslessCasts(0, 1, 2)
        .addTryVariant("try_parse_url")
        .implementPerCall(UrlFunctions::createParser);
    family
        .define("url_encode(STRING) -> STRING", TOTAL)
        .implementKernel(
            Kernels.computeObject(
                row -> URLEncoder.encode(row.getString(0), StandardCharsets.UTF_8)));
    family
        .define("url_decode(STRING) -> STRING", FALLIBLE)
        .addTryVariant("try_url_decode")
        .implementKernel(Kernels.computeBytes(UrlFunctions::writeDecoded));
    return family;
  }

  private static Kernel createParser(CallSite site) {
    UrlParts parts = new UrlParts();
    CompiledArgument<String> partName = new CompiledArgument<>(site, 1, String::intern);
    boolean hasKey = site.getArgumentCount() > 2;
    CompiledArgument<Optional<Pattern>> keyPattern =
        CompiledArgument.createWithRow(site, 2, (key, _) -> compileKey(key));
    return Kernels.computeBytes(
        (row, output) -> {
          Slice url = row.getSlice(0);
          String part = partName.getValue(row);
          if ((!hasKey || part.equals("QUERY"))
              && parts.selectPart(url, part)
              && (!hasKey || selectParameter(url, row.getSlice(2), keyPattern.getValue(row)))) {
            url.appendTo(output);
          } else {
            row.setNullResult();
          }
        });
  }

  /** As in Spark, the key is part of a regular expression. A plain name needs no pattern. */
  private static Optional<Pattern> compileKey(String key) {
    return key.matches("[\\w-]*")
        ? Optional.empty()
        : Optional.of(Pattern.compile("(&|^)" + key + "=([^&]*)"));
  }

  private static boolean selectParameter(Slice query, Slice key, Optional<Pattern> keyPattern) {
    if (keyPattern.isEmpty()) {
      return UrlParts.selectParameter(query, key);
    }
    Matcher matcher = keyPattern.get().matcher(query.toString());
    String value = matcher.find() ? matcher.group(2) : null;
    if (value != null) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      query.setRange(bytes, 0, bytes.length);
    }
    return value != null;
  }

  private static void writeDecoded(Arguments row, TextBuffer output) {
    Slice text = row.getSlice(0);
    if (Utf8.findEither(text.bytes, text.start, text.end, '%', '+') < 0) {
      MalformedUtf8.replaceAsJava(text).appendTo(output);
    } else {
      output.appendString(URLDecoder.decode(text.toString(), StandardCharsets.UTF_8));
    }
  }
}
