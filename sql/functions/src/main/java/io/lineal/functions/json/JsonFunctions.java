package io.lineal.functions.json;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Functions on JSON text. As in Spark, a malformed document gives NULL. */
public final class JsonFunctions {
  private static final Pattern NESTED_TYPE =
      Pattern.compile("\\s*(array|struct|map)\\s*<", Pattern.CASE_INSENSITIVE);

  private JsonFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("JSON and CSV functions");
    family
        .define("get_json_object(STRING, STRING) -> STRING", TOTAL)
        .requireLosslessCasts(0, 1)
        .implementNode(site -> PathLookups.createNode(site, JsonPath::parsePath, false));
    // The planner expands the generator of this name into one call for each key.
    family
        .define("json_tuple(STRING, STRING) -> STRING", TOTAL)
        .requireLosslessCasts(0, 1)
        .implementNode(site -> PathLookups.createNode(site, JsonPath::createField, true));
    family
        .define("from_json(STRING, STRING) -> STRUCT, ARRAY or MAP", TOTAL)
        .requireLosslessCasts(0)
        .deriveResult(
            arguments ->
                parseSchema(
                    LiteralArguments.requireString("The schema of from_json", arguments.get(1))))
        .implementPerCall(
            site -> {
              JsonValueReader reader = new JsonValueReader(site.resultType(), site.environment());
              return Kernels.computeObject(row -> reader.readDocument(row.getSlice(0)));
            });
    family
        .define("to_json(ANY) -> STRING", FALLIBLE)
        .deriveResult(
            arguments -> {
              JsonValueWriter.checkMapKeys(arguments.getFirst().type());
              return DataType.STRING;
            })
        .implementPerCall(
            site -> {
              JsonValueWriter writer =
                  new JsonValueWriter(site.getType(0), site.environment().timeZone());
              return Kernels.computeBytes(
                  (row, output) -> writer.writeValue(row.getColumn(0), row.getRowIndex(), output));
            });
    family
        .defineObject(
            "schema_of_json(STRING, MAP<STRING,STRING>?) -> STRING",
            FALLIBLE,
            JsonSchemas::describeDocument)
        .requireLosslessCasts(0, 1);
    CsvFunctions.defineFunctions(family);
    family
        .define("json_array_length(STRING) -> INT", FALLIBLE)
        .requireLosslessCasts(0)
        .implementPerCall(
            _ -> createMemberKernel(JsonToken.START_ARRAY, JsonFunctions::countElements));
    family
        .define("json_object_keys(STRING) -> ARRAY<STRING>", FALLIBLE)
        .requireLosslessCasts(0)
        .implementPerCall(
            _ -> createMemberKernel(JsonToken.START_OBJECT, JsonFunctions::listNames));
    return family;
  }

  private static DataType parseSchema(String text) {
    return NESTED_TYPE.matcher(text).lookingAt()
        ? TypeParser.parseType(text)
        : DataType.createStruct(TypeParser.parseSchema(text));
  }

  private static Kernel createMemberKernel(JsonToken start, JsonText.Converter summary) {
    return Kernels.computeObject(
        row -> {
          try {
            return JsonText.LOOKUP.convertDocument(
                row.getSlice(0),
                parser -> parser.hasToken(start) ? summary.convertValue(parser) : null);
          } catch (IOException malformedDocument) {
            return null;
          }
        });
  }

  private static int countElements(JsonParser parser) throws IOException {
    int count = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      parser.skipChildren();
    }
    return count;
  }

  private static List<String> listNames(JsonParser parser) throws IOException {
    List<String> names = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      names.add(parser.currentName());
      parser.nextToken();
      parser.skipChildren();
    }
    return names;
  }
}
