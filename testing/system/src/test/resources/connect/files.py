"""Generates irregular files, reader options and writes from seeds, and compares the results with Spark's."""

import argparse
import collections
import gzip
import hashlib
import json
import pathlib
import random
import tempfile

from comparison import finish_comparison, start_comparison
from pyspark.errors import PySparkException
from pyspark.sql import functions as F

MODES = ["FAILFAST", "PERMISSIVE", "DROPMALFORMED"]
# For each type, texts that Spark reads and texts that it does not. Those that only Lineal reads are listed in formats.md.
TEXTS = {
    "int": (["7", "-3", "007", "+5", "2147483647"], ["x", "1.5", "2147483648", "1,234", "1e3"]),
    "bigint": (["3000000000", "-1", "00012"], ["12a", "9223372036854775808"]),
    "double": (["1.5", "-2E3", "12.500", "NaN", "Inf", "-Inf", "Infinity", ".5", "5.", " 2.5", "30d", "1e999"], ["12,500", "2,5", "n/a"]),
    "decimal(9,2)": (["1.5", "1.005", "1,234.50", "1E2", "-0.001"], ["12345678.9", "x"]),
    "decimal(9,0)": (["15", "1.5", "1E2", "12,500"], ["1234567890"]),
    "boolean": (["true", "FALSE", "True"], ["maybe", "2", "yes", "0"]),
    "date": (["2026-01-31", "2026-1-2", "2026-01-31 10:00:00", "2026-01-31T10:00:00Z", "2026-03", "2026"], ["2026-02-30", "x"]),
    "timestamp": (
        ["2026-01-31 10:00:00", "2026-01-31T10:00:00.5Z", "2026-03-29 02:30:00", "2026-01-31", "2026-01-31 10:00", "2026-03",
         "2026-01-31T10:00:00.123456789+05:30", "2026-01-31 10:00:00 Europe/Paris", "2026-01-31T10:00:00GMT+01:00"],
        ["2026-01-31 25:00:00", "x"]),
    "timestamp_ntz": (["2026-03-29 02:30:00", "2026-01-31T10:00:00.25", "2026-01-31"], ["2026-01-31T10:00:00Z", "x"]),
    "string": (["a", " b ", "\tc", "é", "NULL", "NA", "it's", "x\\y", "#1", "a,b;c", 'say "hi"'], []),
}
PATTERNS = [
    ("timestamp", "timestampFormat", "yyyy-MM-dd HH:mm:ss.SSSSSS", ["2026-01-31 10:00:00.5", "2026-01-31 10:00:00.123456"], ["2026-01-31 10:00:00"]),
    ("timestamp", "timestampFormat", "d/M/yyyy hh:mm", ["1/2/2026 01:05", "31/12/2026 12:00"], ["1/2/2026 13:05"]),
    ("timestamp", "timestampFormat", "yyyy-MM-dd'T'HH:mm[:ss][XXX]", ["2026-01-31T10:00", "2026-10-25T02:30:01+01:00"], ["x"]),
    ("timestamp", "timestampFormat", "MMM d yy h a", ["jan 5 26 3 PM", "Dec 31 99 12 AM"], ["January 5"]),
    ("date", "dateFormat", "MM/yyyy", ["01/2026"], ["13/2026", "2026-01-31"]),
    ("date", "dateFormat", "yyyyMMdd", ["20260131"], ["2026013"]),
]
INFERRED_TEXTS = [
    ["1", "01234", "-7"], ["1", "3000000000"], ["1", "2.5"], ["1", " 2"], ["1", "NULL"], ["1,234", "980"], ["1,234.5", "2.5"],
    ["12345678901234567890123", "1"], ["1E5", "2"], ["NaN", "1.5", "Inf"], ["nan", "1.5"], ["+14155550123"], ["true", "False"], ["y", "n"],
    ["2026-01-31", "2026-02-01"], ["2026-01-31", "2026-02-01 10:00:00"], ["2026-1-2"], ["2026-01", "2026-02"], ["31/01/2026"],
    ["2026-01-31T10:00:00Z"], ["Jan 31, 2026"], ["1.2.3"], [""], ["1", ""],
]
# Spark misreads these without notice, so FAILFAST may refuse them.
IRREGULAR_FIELDS = ['"5" disk', '"open', 'TV 55"', '"a"b"', "caf\udce9", '"a" ', ' "a"']
JSON_VALUES = {
    "int": (["7", "-3", "null"], ["1.5", '"x"', "true", "3000000000", "[1]"]),
    "double": (["1.5", "2", "1e3", "NaN", '"NaN"', '"-Infinity"', "+INF", '"+INF"', "1e999"], ['"x"', "{}"]),
    "decimal(9,0)": (["1.5", "1e2", '"1,234"', '"7"'], ["1e20"]),
    "string": (['"a"', "'b\"c'", "'it\\'s'", '"\\u00e9\\n"', "1.10", "true", '{"k": [1, 2.50]}', '""'], []),
    "boolean": (["true", "false"], ["1"]),
    "date": (['"2026-01-31"', '"2026-01-31T10:00:00"', '"2026-03"'], ['"x"', "20000"]),
    "timestamp": (["1767600000", "-1", '"2026-01-31 10:00:00.5"', '"2026-01-31T10:00:00+05:30"', '"2026-01-31"'], ["1.5", '"x"']),
    "timestamp_ntz": (['"2026-03-29T02:30:00"'], ["1767600000"]),
    "binary": (['"YWJj"'], ["1"]),
    "array<int>": (["[1, null]", "[]"], ["1", '["x"]']),
    "struct<p:int,q:string>": (['{"p": 1}', "{'q': 'x', 'other': 2}"], ["1", '{"p": "x", "q": "y"}']),
    "map<string,int>": (['{"k": 1}', "{}"], ["[1]"]),
}
INFERRED_JSON_VALUES = [
    ["1", "2.5"], ["9007199254740993", "1.5"], ["12345678901234567890123"], ["1", "9223372036854775808"], ["null"], ["true", '"x"'], ["'a'"],
    ["{}"], ["[{}]", "[]"], ['{"q": {}, "p": 1}'], ['{"q": 1}', '{"p": [2]}', "{}"], ["[]"], ['[1, "x"]'], ['"2026-01-31"'], ["+INF", "1"],
]
PARTITIONED_PATHS = ["day=1/hour=a/1", "day=1/hour=b/2", "day=02/hour=a/3", "day=__HIVE_DEFAULT_PARTITION__/hour=a%3Ab/4"]
NESTED_PATHS = ["1", "2", "archive/3", "archive/old/4", "_hidden/5", "other/6"]
WRITTEN_VALUES = [
    "'a,b;c'", "' padded '", "''", "string(NULL)", "'say \"hi\"'", "'x\\\\y'", "'two\\nlines'", "'#1'", "1.5E10", "1.50", "true", "int(NULL)",
    "DATE '2011-12-30'", "TIMESTAMP '2026-10-25 02:30:00.123456'", "TIMESTAMP '1850-01-01 00:00:00'", "TIMESTAMP_NTZ '2026-03-29 02:30:00'",
]


class Case:
    """`files` are written below `root`, and `source` sets `result` to a DataFrame or to a list of lines."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.files = {}
        self.may_be_refused = False
        self.mode = self.random.choice(MODES)
        kinds = [self.read_csv] * 4 + [self.read_json] * 3 + [self.infer_csv, self.infer_json, self.list_files, self.list_files, self.export_text, self.write_table]
        self.source = self.random.choice(kinds)()

    def is_chosen(self, probability=0.3):
        return self.random.random() < probability

    def choose_options(self, **choices):
        return {name: self.random.choice(values) for name, values in choices.items() if self.is_chosen()}

    def choose_value(self, valid, invalid):
        return self.random.choice(invalid if invalid and self.mode != "FAILFAST" and self.is_chosen(0.15) else valid)

    def add_file(self, name, lines, line_end):
        for _ in range(self.random.choice([0, 0, 1, 2])):
            lines.insert(self.random.randint(0, len(lines)), "")
        text = line_end.join(lines) + self.random.choice(["", line_end])
        self.files[name + self.random.choice(["", "", ".gz"])] = text

    def format_reader(self, method, types, options):
        fields = ["id int"] + [f"c{index} {name}" for index, name in enumerate(types)]
        if self.mode == "PERMISSIVE" and self.is_chosen(0.7):
            fields.append("_corrupt_record string")
        return f"result = spark.read.schema({', '.join(fields)!r}).options(**{dict(options, mode=self.mode)!r}).{method}(root)"

    def quote_field(self, text, options):
        quote, escape = options.get("quote", '"'), options.get("escape", "\\")
        if not self.is_chosen(0.2) and not any(character in text for character in (options.get("sep", ","), quote, "\n")):
            return text
        return quote + "".join(escape + character if character in (quote, escape) else character for character in text) + quote

    def read_csv(self):
        options = self.choose_options(sep=[";", "\t", "|"], quote=["'"], nullValue=["", "NA"], timeZone=["Asia/Tokyo"], header=[True])
        options |= {"escape": options.get("quote", '"')} if self.is_chosen() else {}
        options |= {"ignoreLeadingWhiteSpace": True, "ignoreTrailingWhiteSpace": True} if self.is_chosen(0.2) else {}
        options |= {"multiLine": True} if self.mode == "FAILFAST" and self.is_chosen() else {}
        texts = dict(TEXTS)
        types = self.random.choices(list(TEXTS), k=self.random.randint(1, 3))
        if self.is_chosen():
            name, option, options[option], *texts[name] = self.random.choice(PATTERNS)
            types[0] = name
        if "multiLine" in options:
            texts["string"] = (TEXTS["string"][0] + ["two\nlines", "two\r\nlines"], [])
        delimiter = options.get("sep", ",")
        for file_index in range(self.random.randint(1, 2)):
            names = ["full\nname" if "multiLine" in options else f"h{file_index}", *(f"h {index}" for index in range(len(types)))]
            lines = [delimiter.join(self.quote_field(name, options) for name in names)] if "header" in options else []
            for row in range(self.random.randint(1, 6)):
                values = ["" if self.is_chosen(0.1) and (name == "string" or options.get("nullValue") != "NA") else self.choose_value(*texts[name]) for name in types]
                fields = [str(row)] + [self.quote_field(value, options) for value in values]
                if "string" in types and "quote" not in options and "multiLine" not in options and self.is_chosen(0.15):
                    fields[1 + types.index("string")] = self.random.choice(IRREGULAR_FIELDS)
                    self.may_be_refused = self.mode == "FAILFAST"
                if self.mode != "FAILFAST" and self.is_chosen(0.15):
                    fields = self.random.choice([fields[:-1], fields + ["x"], fields + [""], [""] * len(fields), [""] * (len(fields) + 1), [" "]])
                lines.append(delimiter.join(fields))
            self.add_file(f"{file_index}.csv", lines, self.random.choice(["\n", "\n", "\r\n"]))
        return self.format_reader("csv", types, options)

    def infer_csv(self):
        options = self.choose_options(sep=[";"], nullValue=["NULL"]) | {"header": self.is_chosen(0.8), "inferSchema": self.is_chosen(0.8)}
        columns = self.random.sample(INFERRED_TEXTS, self.random.randint(1, 4))
        rows = [self.random.choices(["a", "A", " b", "", "c d", "e.f", "NULL"], k=len(columns) + 1)] if options["header"] else []
        rows += [[str(row)] + [texts[row % len(texts)] for texts in columns] for row in range(3)]
        delimiter = options.get("sep", ",")
        self.add_file("0.csv", [delimiter.join(f'"{text}"' if delimiter in text else text for text in row) for row in rows], "\n")
        return f"result = spark.read.options(**{options!r}).csv(root)"

    def read_json(self):
        types = self.random.choices(list(JSON_VALUES), k=self.random.randint(1, 3))
        lines = []
        for row in range(self.random.randint(1, 6)):
            quote = "'" if self.is_chosen(0.2) else '"'
            members = [f"{quote}id{quote}: {row}"] + [f'"c{index}": {self.choose_value(*JSON_VALUES[name])}' for index, name in enumerate(types)]
            line = "{" + ", ".join(members) + "}"
            if self.mode != "FAILFAST" and self.is_chosen(0.25):
                line = self.random.choice([line[:-1], line + ",", line + " x", f"[{line}, {line}]", line[:-1] + ', "id": 99}', "7", " "])
            lines.append(line)
        self.add_file("0.json", lines, self.random.choice(["\n", "\r\n"]))
        return self.format_reader("json", types, self.choose_options(timeZone=["Asia/Tokyo"]))

    def infer_json(self):
        columns = dict(zip(self.random.sample(["z", "B", "a", "_x"], 3), self.random.choices(INFERRED_JSON_VALUES, k=3)))
        lines = ["{" + "".join(f'"{name}": {values[row % len(values)]}, ' for name, values in columns.items()) + f'"id": {row}}}' for row in range(3)]
        self.add_file("0.json", lines + (['{"id":'] if self.mode != "FAILFAST" and self.is_chosen() else []), "\n")
        self.files["archive/1.json"] = '{"archived": true}'
        return f"result = spark.read.json(root, mode={self.mode!r})"

    def list_files(self):
        is_partitioned, extension = self.is_chosen(0.6), self.random.choice(["csv", "json"])
        for index, path in enumerate(PARTITIONED_PATHS if is_partitioned else NESTED_PATHS):
            self.files[f"{path}.{extension}"] = f"{index},x\n" if extension == "csv" else f'{{"id": {index}, "name": "x"}}\n'
        globs = ["/day=*", "/day=1", f"/*/*/*.{extension}", "/day=1/hour=[ab]"] if is_partitioned else ["/*", "/archive", f"/*/*.{extension}", "/{archive,other}"]
        options = self.choose_options(recursiveFileLookup=[True, False]) | {"mode": self.mode}
        fields = ["id int", "name string"]
        for field in self.random.sample(["hour string", self.random.choice(["day string", "day long"])], self.random.randint(0, 2)):
            # Without its directories, a CSV column would be a missing field.
            if extension == "json" or self.mode != "FAILFAST":
                fields.insert(self.random.randint(0, len(fields)), field)
        reader = f"spark.read.options(**{options!r})" + (f".schema({', '.join(fields)!r})" if self.is_chosen(0.7) else "")
        reader += ".option('basePath', root)" if self.is_chosen() else ""
        return f"result = {reader}.{extension}(root + {self.random.choice(['', '', *globs])!r})"

    def export_text(self):
        options = self.choose_options(
            sep=[";", "||"], header=[True], quoteAll=[True], escape=['"'], nullValue=["NA", "n,a", " "], emptyValue=["-", "e,e"],
            ignoreLeadingWhiteSpace=[False], ignoreTrailingWhiteSpace=[False], dateFormat=["d/M/yy"],
            timestampFormat=["yyyy-MM-dd HH:mm:ss.SSSSSS Z"], timestampNTZFormat=["yyyy-MM-dd HH:mm"])
        writer = self.random.choice([f"options(**{options!r}).csv"] * 3 + ["json"])
        columns = [f"{value} AS c{index}" for index, value in enumerate(self.random.sample(WRITTEN_VALUES, 4))]
        return (f"spark.conf.set('spark.sql.session.timeZone', {self.random.choice(['Europe/Berlin', 'Pacific/Apia'])!r})\n"
                f"spark.range(0, 1, 1, 1).selectExpr(*{columns!r}).write.{writer}(output)\n"
                "result = [path.read_text() for path in pathlib.Path(output).glob('part-*')]")

    def write_table(self):
        def create_rows(count):
            return f"spark.createDataFrame({[(self.random.randrange(99), self.random.choice('abc')) for _ in range(count)]!r}, 'id int, part string')"

        options = self.choose_options(**{"overwrite-mode": ["static", "dynamic"]})
        writer = f"{create_rows(self.random.choice([0, 1, 2]))}.write.options(**{options!r})"
        mode = self.random.choice(["append", "overwrite", "overwrite", "ignore"])
        write = self.random.choice([
            f"{writer}.insertInto(table, overwrite={mode == 'overwrite'})",
            f"{writer}.format('iceberg').mode({mode.replace('ignore', 'append')!r}).save(table)",
            f"{create_rows(1)}.write.format('iceberg').mode({mode!r}){'' if mode == 'append' else '.partitionBy(\"part\")'}.saveAsTable(table)",
            f"{create_rows(self.random.choice([0, 1]))}.writeTo(table).{self.random.choice(['overwritePartitions()', 'overwrite(F.lit(True))'])}",
        ])
        return (f"spark.conf.set('spark.sql.sources.partitionOverwriteMode', {self.random.choice(['static', 'dynamic'])!r})\n"
                "spark.sql('CREATE NAMESPACE IF NOT EXISTS files')\n"
                f"{create_rows(4)}.writeTo(table){self.random.choice(['', '.partitionedBy(\"part\")'])}.createOrReplace()\n"
                f"{write}\nresult = spark.table(table)")


def write_files(root, files):
    for name, text in files.items():
        path = pathlib.Path(root, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        content = text.encode(errors="surrogateescape")
        path.write_bytes(gzip.compress(content) if name.endswith(".gz") else content)


def run_case(spark, case, seed):
    with tempfile.TemporaryDirectory() as directory:
        write_files(directory + "/input", case.files)
        variables = {"spark": spark, "F": F, "pathlib": pathlib, "root": directory + "/input", "output": directory + "/output", "table": f"files.t{seed}"}
        try:
            spark.conf.set("spark.sql.session.timeZone", "Europe/Berlin")
            exec(case.source, variables)
            result = variables["result"]
            if isinstance(result, list):
                return {"rows": result}
            # Python's datetime would depend on the client's zone.
            texts = result.toDF(*(f"c{index}" for index in range(len(result.columns))))
            rows = texts.select([F.col(name).cast("string") for name in texts.columns]).collect()
            return {"columns": result.dtypes, "rows": sorted(repr(tuple(row)) for row in rows)}
        except PySparkException as error:
            return {"error": str(error).split("\n")[0][:400]}


def compute_digest(result):
    return hashlib.sha256(json.dumps(result).encode()).hexdigest()[:16]


def main():
    options, lineal, spark, digests = start_comparison(argparse.ArgumentParser(description=__doc__))
    counts = collections.Counter()
    for seed in list(digests):
        case = Case(seed)
        expected = run_case(spark, case, seed) if spark else {}
        if "error" in expected:
            counts["refused by Spark: " + expected["error"].split("]")[0].strip("[")[:60]] += 1
            del digests[seed]
            continue
        digests[seed] = digests[seed] or compute_digest(expected)
        actual = run_case(lineal, case, seed)
        if compute_digest(actual) == digests[seed]:
            counts["equal"] += 1
        elif case.may_be_refused and "CORRUPT_INPUT" in actual.get("error", ""):
            counts["irregular, and refused under FAILFAST"] += 1
        else:
            counts["different"] += 1
            print(f"# Seed {seed}\n# files: {case.files!r}\n{case.source}")
            for key in actual:
                if actual[key] != expected.get(key):
                    print(f"# {key}: expected {expected.get(key)}\n# {key}: actual   {actual[key]}", flush=True)
    finish_comparison(options, digests, counts)


if __name__ == "__main__":
    main()
