"""Generates DataFrame programs from seeds, and compares their columns and rows with Spark's."""

import argparse
import collections
import datetime
import hashlib
import json
import random
import re

from comparison import finish_comparison, start_comparison
from pyspark.errors import PySparkException
from pyspark.sql import Window
from pyspark.sql import functions as F

DDL_TYPES = {"int": "int", "double": "double", "string": "string", "bool": "boolean", "date": "date", "array": "array<int>"}
VALUES = {
    "int": [0, 1, 2, 3, 3, -4, 17],
    # Multiples of 0.25 add up exactly in any order.
    "double": [0.0, 0.5, -1.25, 2.0, 8.75],
    "string": ["", "a", "b", "Ab c", "it's", "x\\y", "é"],
    "bool": [True, False],
    "date": [datetime.date(2024, 2, 29), datetime.date(2025, 12, 31), datetime.date(1969, 7, 20)],
    "array": [[], [1], [2, None, 2], [3, 1]],
}
SCALAR_TYPES = [name for name in VALUES if name != "array"]
# <type> is an expression of that type, and [type] a Python constant.
TEMPLATES = {
    "int": [
        "(<int> + <int>)", "(<int> - [int])", "(<int> * 2)", "(-<int>)", "(<int> % 3)", "F.abs(<int>)",
        "F.length(<string>)", "F.year(<date>)", "F.size(<array>)", "<bool>.cast('int')", "F.floor(<double>)",
        "F.try_element_at(<array>, F.lit(1))", "F.greatest(<int>, <int>)", "F.struct(<int>.alias('f')).f",
        "F.datediff(<date>, <date>)", "F.struct(<int>.alias('f')).withField('g', <int>).getField('g')",
    ],
    "double": ["(<double> + <int>)", "(<int> / 4)", "F.round(<double>)", "<int>.cast('double')", "F.nanvl(<double>, <double>)"],
    "string": [
        "F.upper(<string>)", "F.concat(<string>, <string>)", "<string>.substr(1, 2)", "<int>.cast('string')",
        "F.concat_ws('-', <string>, <string>)", "F.regexp_replace(<string>, '(a)', '$1$1')", "F.trim(<string>)",
        "F.date_format(<date>, 'yyyy/MM')",
    ],
    "bool": [
        "(<int> < <int>)", "(<string> == [string])", "(<int> != [int])", "(<bool> & <bool>)", "(<bool> | <bool>)",
        "(~<bool>)", "<string>.isNull()", "<int>.isNotNull()", "<int>.isin([int], [int])", "<int>.between(0, 3)",
        "<string>.like('a%')", "<string>.startswith('A')", "<int>.eqNullSafe(<int>)", "F.array_contains(<array>, 2)",
        "(<date> >= [date])", "F.exists(<array>, lambda x: x > <int>)",
    ],
    "date": ["F.date_add(<date>, [int])", "F.last_day(<date>)", "F.trunc(<date>, 'month')"],
    "array": ["F.array(<int>, <int>)", "F.sort_array(<array>)", "F.transform(<array>, lambda x: x + <int>)"],
}
AGGREGATES = [
    ("int", "F.count('*')"), ("int", "F.count(<string>)"), ("int", "F.sum(<int>)"), ("int", "F.count_distinct(<int>)"),
    ("double", "F.sum(<double>)"), ("string", "F.max(<string>)"), ("date", "F.min(<date>)"),
    ("array", "F.sort_array(F.collect_list(<int>))"), ("bool", "F.bool_or(<bool>)"),
]


class Frame:
    """A variable of the program. Each column has its type and the variables whose df[name] denotes it."""

    def __init__(self, variable, columns, row_limit):
        self.variable = variable
        self.columns = {name: (kind, owners + [variable]) for name, (kind, owners) in columns.items()}
        self.row_limit = row_limit

    def list_names(self, *kinds):
        return [name for name, (kind, _) in self.columns.items() if kind in kinds]


class ProgramGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.lines = []
        self.frames = []
        self.name_count = 0

    def create_name(self):
        self.name_count += 1
        return self.random.choice(["c%d", "Col%d", "from %d", "c%d"]) % self.name_count

    def add_frame(self, source, columns, row_limit):
        frame = Frame(f"df{len(self.lines)}", columns, row_limit)
        self.lines.append(f"{frame.variable} = {source}")
        self.frames.append(frame)
        return frame

    def add_table(self):
        kinds = ["int", "string"] + self.random.sample(list(VALUES), 3)
        names = [self.create_name() for _ in kinds]
        rows = [
            tuple(self.random.choice(VALUES[kind] + [None]) for kind in kinds)
            for _ in range(self.random.choice([0, 1, 6, 9, 12, 12]))
        ]
        schema = ", ".join(f"`{name}` {DDL_TYPES[kind]}" for name, kind in zip(names, kinds))
        columns = {name: (kind, []) for name, kind in zip(names, kinds)}
        return self.add_frame(f"spark.createDataFrame({rows + rows[:2]!r}, {schema!r})", columns, len(rows) + 2)

    def refer_to(self, frame, name):
        owner = self.random.choice(frame.columns[name][1])
        return self.random.choice([f"F.col({name!r})", f"F.expr('`{name}`')", f"{owner}[{name!r}]", f"{owner}[{name!r}]"])

    def create_expression(self, frame, kind, depth=2):
        names = frame.list_names(kind)
        if names and (depth <= 0 or self.random.random() < 0.35):
            return self.refer_to(frame, self.random.choice(names))
        if depth <= 0:
            return f"F.lit({self.random.choice(VALUES[kind][1:])!r})"
        generic = [f"F.when(<bool>, <{kind}>).otherwise(<{kind}>)", f"F.when(<bool>, <{kind}>)", f"F.coalesce(<{kind}>, <{kind}>)"]
        return self.fill_template(frame, self.random.choice(TEMPLATES[kind] + generic), depth - 1)

    def fill_template(self, frame, template, depth):
        def replace(match):
            if match[1]:
                return self.create_expression(frame, match[1], depth)
            return repr(self.random.choice(VALUES[match[2]]))

        return re.sub(r"<(\w+)>|\[(\w+)\]", replace, template)

    def choose_names(self, names, minimum=1):
        return self.random.sample(names, self.random.randint(min(minimum, len(names)), min(3, len(names))))

    def derive(self, frame, call, columns=None, growth=1):
        columns = frame.columns if columns is None else columns
        return self.add_frame(f"{frame.variable}.{call}", columns, max(1, frame.row_limit * growth))

    def create_total_order(self, frame):
        directions = ["asc", "desc", "asc_nulls_last", "desc_nulls_first"]
        names = self.random.sample(list(frame.columns), len(frame.columns))
        return ", ".join(f"{self.refer_to(frame, name)}.{self.random.choice(directions)}()" for name in names)

    def apply_select(self, frame):
        kept = self.choose_names(list(frame.columns))
        name, kind = self.create_name(), self.random.choice(list(VALUES))
        items = [repr(column) for column in kept] + [f"{self.create_expression(frame, kind)}.alias({name!r})"]
        selected = self.derive(
            frame, f"select({', '.join(items)})", {**{column: frame.columns[column] for column in kept}, name: (kind, [])})
        if self.random.random() < 0.3:
            # A filter can read a column that the select has dropped.
            return self.derive(selected, f"where({self.create_expression(frame, 'bool', 1)})")
        return selected

    def apply_with_column(self, frame):
        name = self.random.choice([self.create_name(), self.random.choice(list(frame.columns))])
        kind = self.random.choice(list(VALUES))
        return self.derive(frame, f"withColumn({name!r}, {self.create_expression(frame, kind)})", {**frame.columns, name: (kind, [])})

    def apply_filter(self, frame):
        return self.derive(frame, f"filter({self.create_expression(frame, 'bool')} | {self.create_expression(frame, 'bool', 1)})")

    def apply_rename(self, frame):
        old, new = self.random.choice(list(frame.columns)), self.create_name()
        columns = {(new if name == old else name): (kind, [] if name == old else owners) for name, (kind, owners) in frame.columns.items()}
        return self.derive(frame, f"withColumnRenamed({old.upper()!r}, {new!r})", columns)

    def apply_drop(self, frame):
        name = self.random.choice(list(frame.columns))
        columns = {other: column for other, column in frame.columns.items() if other != name}
        return self.derive(frame, f"drop({self.refer_to(frame, name)}).drop('absent')", columns) if columns else frame

    def apply_distinct(self, frame):
        return self.derive(frame, self.random.choice(["distinct()", "repartition(3)", "coalesce(1)", "hint('broadcast')"]))

    def apply_limit(self, frame):
        return self.derive(frame, f"orderBy({self.create_total_order(frame)}).offset({self.random.randint(0, 2)}).limit(7)")

    def apply_aggregate(self, frame):
        keys = self.choose_names(frame.list_names(*SCALAR_TYPES), 0)
        method = self.random.choice(["groupBy", "groupBy", "rollup", "cube"]) if keys else "groupBy"
        columns = {name: (frame.columns[name][0], []) for name in keys}
        items = []
        for kind, template in self.random.sample(AGGREGATES, 2):
            name = self.create_name()
            columns[name] = (kind, [])
            items.append(f"{self.fill_template(frame, template, 1)}.alias({name!r})")
        return self.derive(frame, f"{method}({keys!r}).agg({', '.join(items)})", columns, 1 if method == "groupBy" else 4)

    def apply_window(self, frame):
        kind, template = self.random.choice(AGGREGATES[1:3] + [("int", "F.rank()"), ("int", "F.dense_rank()")])
        order = self.create_expression(frame, "int", 0)
        window = f"Window.partitionBy({self.create_expression(frame, 'bool', 1)}).orderBy({order})"
        if "<" in template:
            window += self.random.choice(["", ".rangeBetween(-2, 1)", ".rowsBetween(Window.unboundedPreceding, Window.unboundedFollowing)"])
        name = self.create_name()
        return self.derive(frame, f"withColumn({name!r}, {self.fill_template(frame, template, 1)}.over({window}))", {**frame.columns, name: (kind, [])})

    def apply_explode(self, frame):
        name = self.create_name()
        call = f"F.{self.random.choice(['explode', 'explode_outer'])}({self.create_expression(frame, 'array', 1)})"
        return self.derive(frame, f"withColumn({name!r}, {call})", {**frame.columns, name: ("int", [])}, 3)

    def apply_missing(self, frame):
        subset = self.choose_names(list(frame.columns))
        call = self.random.choice([
            "fillna(7)", f"fillna('?', {subset!r})", "fillna(True)", "fillna(2.5)", f"dropna(subset={subset!r})",
            "dropna(how='all')", "dropna(thresh=3)", "replace(['a', 'b'], ['b', 'z'])", f"replace(3, None, {subset!r})",
        ])
        return self.derive(frame, call, {name: (kind, []) for name, (kind, _) in frame.columns.items()})

    def rename_all(self, frame):
        columns = {self.create_name(): (kind, []) for kind, _ in frame.columns.values()}
        return self.derive(frame, f"toDF(*{list(columns)!r})", columns)

    def apply_join(self, left):
        right = self.rename_all(self.random.choice(self.frames))
        how = self.random.choice(["inner", "left", "right", "full", "semi", "anti"])
        kinds = [kind for kind in SCALAR_TYPES if left.list_names(kind) and right.list_names(kind)]
        if not kinds or left.row_limit * right.row_limit > 20_000:
            return left
        kind = self.random.choice(kinds)
        left_key, right_key = self.random.choice(left.list_names(kind)), self.random.choice(right.list_names(kind))
        # An earlier variable may be below both inputs, which would make it ambiguous.
        columns = {name: (kind, []) for name, (kind, _) in {**left.columns, **({} if how in ("semi", "anti") else right.columns)}.items()}
        if self.random.random() < 0.5:
            columns.pop(right_key, None)
            call = f"join({right.variable}.withColumnRenamed({right_key!r}, {left_key!r}), {left_key!r}, {how!r})"
        else:
            residual = self.create_expression(Frame(right.variable, {name: (kind, []) for name, (kind, _) in right.columns.items()}, 0), "bool", 1)
            call = f"join({right.variable}, ({left.variable}[{left_key!r}] == {right.variable}[{right_key!r}]) & {residual}, {how!r})"
        return self.derive(left, call, columns, right.row_limit + 1)

    def apply_set_operation(self, left):
        if self.random.random() < 0.3:
            right = self.rename_all(self.random.choice(self.frames))
            columns = {name: (kind, []) for name, (kind, _) in {**left.columns, **right.columns}.items()}
            return self.derive(left, f"unionByName({right.variable}, allowMissingColumns=True)", columns, 3)
        right = self.apply_filter(left)
        method = self.random.choice(["union", "intersect", "intersectAll", "exceptAll", "subtract"])
        return self.derive(left, f"{method}({right.variable})", {name: (kind, []) for name, (kind, _) in left.columns.items()}, 2)

    def apply_subquery(self, frame):
        other = self.add_table()
        names = frame.list_names("int")
        key = other.list_names("int")[0]
        conditions = [f"{self.create_expression(frame, 'int', 0)}.isin({other.variable}.select({key!r}))",
                      f"{self.create_expression(frame, 'int', 0)} < {other.variable}.select(F.max({key!r})).scalar()"]
        if names:
            conditions.append(f"{other.variable}.where(F.col({key!r}) == F.col({names[0]!r}).outer()).exists()")
        return self.derive(frame, f"where({self.random.choice(conditions)})")

    def create_ending(self, frame):
        """Returns the last call, whose columns have generated names, and whether its rows are in order."""
        endings = [
            (f"orderBy({self.create_total_order(frame)})", True),
            (f"select('*', {self.create_expression(frame, self.random.choice(SCALAR_TYPES))})", False),
            (f"groupBy({self.create_expression(frame, 'bool', 1)}).agg({self.fill_template(frame, self.random.choice(AGGREGATES)[1], 1)})", False),
            ("summary('count', 'min', 'max')", True),
        ]
        if frame.list_names("string") and frame.list_names("int"):
            text, number = frame.list_names("string")[0], frame.list_names("int")[0]
            endings.append((f"groupBy({text!r}).pivot({number!r}).count()", False))
            endings.append((f"unpivot({text!r}, {frame.list_names('int', 'double')!r}, 'name', 'value')", False))
        return self.random.choice(endings)

    def generate_program(self):
        operations = [getattr(self, name) for name in dir(self) if name.startswith("apply_")] + [self.apply_join] * 2
        self.add_table()
        frame = self.add_table()
        for _ in range(self.random.randint(1, 7)):
            frame = self.random.choice(operations)(frame)
        ending, is_ordered = self.create_ending(frame)
        return "\n".join(self.lines + [f"result = {frame.variable}.{ending}"]), is_ordered


class SelfJoinGenerator:
    """Joins DataFrames that derive from one table, and selects their stars. Spark refuses many as ambiguous."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.lines = []

    def add_frame(self, source):
        self.lines.append(f"df{len(self.lines)} = {source}")
        return f"df{len(self.lines) - 1}"

    def add_table(self, names):
        rows = [tuple(self.random.choice([1, 2, 3, None]) for _ in names) for _ in range(5)]
        schema = ", ".join(f"{name} int" for name in self.random.sample(names, len(names)))
        return self.add_frame(f"spark.createDataFrame({rows!r}, {schema!r})")

    def derive_input(self, frame):
        call = self.random.choice([
            "where('k > 1')", "groupBy('k').agg(F.count('*').alias('n'))", "withColumn('c', F.col('k') + 1)",
            "withColumn('a', F.col('k') * 2)", "select('a', 'k')", "drop('b')", "distinct()", f"union({frame})",
            "withColumnRenamed('b', 'e')", "select('*')", None, None,
        ])
        return self.add_frame(f"{frame}.{call}") if call else frame

    def generate_program(self):
        tables = [self.add_table(["k", "a", "b"])] * 3 + [self.add_table(["k", "a", "d"])]
        inputs, stars = [], []
        for index in range(self.random.choice([2, 2, 3])):
            inputs.append(self.derive_input(self.random.choice(tables)))
            if self.random.random() < 0.4:
                inputs[-1] = self.add_frame(f"{inputs[-1]}.alias('t{index}')")
                stars.append(f"F.col('t{index}.*')")
        joined = inputs[0]
        # All joins have one form, because Lineal refuses a key's name that an input has twice.
        keys = self.random.choice(["'k'", "'k'", "['a', 'k']", None])
        for right in inputs[1:]:
            condition = keys or f"{inputs[0]}.k == {right}.k"
            how = self.random.choice(["inner", "inner", "left", "right", "full", "semi"])
            joined = self.add_frame(f"{joined}.join({right}, {condition}, {how!r})")
            call = self.random.choice(["withColumn('w', F.lit(0))", "drop('d')", f"where({right}.k.isNotNull())", None, None])
            joined = self.add_frame(f"{joined}.{call}") if call else joined
        stars += [f"{frame}['*']" for frame in inputs * 2 + tables[:1]]
        templates = ["{star}", "{star}", "{star}", "F.concat_ws('-', {star})", "F.to_json(F.struct({star})).alias('j')", "{frame}.k"]
        items = [self.random.choice(templates).format(star=self.random.choice(stars), frame=self.random.choice(inputs))
                 for _ in range(self.random.choice([1, 1, 2]))]
        return "\n".join(self.lines + [f"result = {joined}.select({', '.join(items)})"]), False


def run_program(spark, source, is_ordered):
    variables = {"spark": spark, "F": F, "Window": Window, "datetime": datetime}
    try:
        exec(source, variables)
        result = variables["result"]
        rows = [repr(tuple(0.0 if value == 0 and isinstance(value, float) else value for value in row)) for row in result.collect()]
    except PySparkException as error:
        return {"error": str(error).split("\n")[0][:300]}
    fields = result.schema.fields
    return {
        "names": [field.name for field in fields],
        "types": [field.dataType.simpleString() for field in fields],
        "rows": rows if is_ordered else sorted(rows),
        "nullable": [field.nullable for field in fields],
    }


def compute_digest(result):
    return hashlib.sha256(json.dumps([result.get(key) for key in ("names", "types", "rows")]).encode()).hexdigest()[:16]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--self-joins", action="store_true", help="generates self-joins with stars")
    options, lineal, spark, digests = start_comparison(parser)
    counts = collections.Counter()
    for seed in list(digests):
        source, is_ordered = (SelfJoinGenerator if options.self_joins else ProgramGenerator)(seed).generate_program()
        expected = run_program(spark, source, is_ordered) if spark else {}
        if "error" in expected:
            counts["refused by Spark: " + expected["error"].split("]")[0].strip("[")[:60]] += 1
            del digests[seed]
            continue
        digests[seed] = digests[seed] or compute_digest(expected)
        actual = run_program(lineal, source, is_ordered)
        if compute_digest(actual) == digests[seed]:
            counts["equal"] += 1
            counts["equal, but in nullability"] += actual["nullable"] != expected.get("nullable", actual["nullable"])
            continue
        counts["different"] += 1
        print(f"# Seed {seed}\n{source}")
        for key in ["error"] if "error" in actual else actual:
            if actual[key] != expected.get(key):
                print(f"# {key}: expected {expected.get(key)}\n# {key}: actual   {actual[key]}", flush=True)
    finish_comparison(options, digests, counts)


if __name__ == "__main__":
    main()
