"""Converts between Arrow and what a function receives and returns, with the results of Spark."""

import contextlib
import decimal
import functools
import itertools
import math
from array import array as TypedArray
from collections import deque

# Arrow converts objects of exactly these classes as Spark does, or fails.
EXACT_CLASSES = {"string": str, "long": int, "integer": int, "double": float, "float": float, "boolean": bool, "binary": bytes}


def import_packages():
    global pa, pd, T, arrow_types, row_conversion
    import pandas as pd
    import pyarrow as pa
    from pyspark.sql import conversion as row_conversion
    from pyspark.sql import types as T
    from pyspark.sql.pandas import types as arrow_types


class Options:
    def __init__(self, properties, time_zone):
        def is_set(name, default):
            return properties.get(name, default).strip().lower() == "true"

        self.time_zone = time_zone
        self.max_batch_row_count = int(properties.get("maxRecordsPerBatch", 10000))
        self.is_safe = is_set("convertToArrowArraySafely", "true")
        self.binary_as_bytes = is_set("binaryAsBytes", "true")
        self.coerces_int_to_decimal = is_set("intToDecimalCoercionEnabled", "false")


def is_simple(arrow_type):
    """Returns whether Arrow's own conversions of the type are those of Spark."""
    return (
        pa.types.is_integer(arrow_type)
        or pa.types.is_floating(arrow_type)
        or pa.types.is_boolean(arrow_type)
        or pa.types.is_string(arrow_type)
    )


def get_spark_type(arrow_type):
    return arrow_types.from_arrow_type(arrow_type, prefer_timestamp_ntz=True)


def create_array(values, arrow_type, **options):
    array = pa.array(values, arrow_type, **options)
    return array.combine_chunks() if isinstance(array, pa.ChunkedArray) else array


def read_values(array, options):
    """Returns the objects that a plain function receives. Arrow's own conversion boxes each value twice."""
    arrow_type = array.type
    if pa.types.is_string(arrow_type):
        return array.to_numpy(zero_copy_only=False).tolist()
    if array.null_count:
        present = iter(read_values(array.drop_null(), options) if array.null_count < len(array) else ())
        return [next(present) if is_valid else None for is_valid in read_values(array.is_valid(), options)]
    if pa.types.is_timestamp(arrow_type) and arrow_type.tz:
        return list(map(T.TimestampType().fromInternal, read_values(array.cast(pa.int64()), options)))
    if pa.types.is_struct(arrow_type) and arrow_type.num_fields:
        names = [field.name for field in arrow_type]
        return [T._create_row(names, row) for row in zip(*(read_values(field, options) for field in array.flatten()))]
    if pa.types.is_list(arrow_type):
        elements = iter(read_values(array.flatten(), options))
        return [list(itertools.islice(elements, length)) for length in read_values(array.value_lengths(), options)]
    if is_simple(arrow_type):
        return array.to_numpy(zero_copy_only=False).tolist()
    convert = row_conversion.ArrowTableToRowsConversion._create_converter(
        get_spark_type(arrow_type), binary_as_bytes=options.binary_as_bytes
    )
    return list(map(convert, array.to_pylist()))


def write_checked_values(values, spark_type, options):
    """Converts the results of a function with useArrow=True, for which a wrong type is an error."""
    arrow_type = arrow_types.to_arrow_type(spark_type)
    convert = row_conversion.LocalDataToArrowConversion._create_converter(
        spark_type, none_on_identity=True, int_to_decimal_coercion_enabled=options.coerces_int_to_decimal
    )
    if convert and not (isinstance(spark_type, T.StringType) and set(map(type, values)) <= {str, type(None)}):
        values = list(map(convert, values))
    try:
        return create_array(values, arrow_type)
    except pa.ArrowInvalid:
        return create_array(values, None).cast(arrow_type, safe=options.is_safe)


def write_plain_values(values, spark_type, options=None):
    """Converts the results of a plain function, for which Spark makes a wrong type NULL."""
    arrow_type = arrow_types.to_arrow_type(spark_type)
    classes = set(map(type, values)) - {type(None)}
    if classes <= {EXACT_CLASSES.get(spark_type.typeName())}:
        with contextlib.suppress(OverflowError, pa.ArrowInvalid):
            return create_array(values, arrow_type)
    if any(value_class.__module__ == "numpy" for value_class in classes):
        values = [value.tolist() if type(value).__module__ == "numpy" else value for value in values]
    if isinstance(spark_type, T.StructType) and not spark_type.fields:
        return create_array([None if value is None else {} for value in values], arrow_type)
    if isinstance(spark_type, T.StructType):
        rows = [list_fields(value, spark_type.names) for value in values]
        fields = [write_plain_values(column, field.dataType) for column, field in zip(zip(*rows), spark_type)]
        return pa.StructArray.from_arrays(fields, fields=list(arrow_type), mask=pa.array([value is None for value in values]))
    if isinstance(spark_type, T.ArrayType):
        lists = [list_elements(value) for value in values]
        elements = write_plain_values([element for value in lists if value for element in value], spark_type.elementType)
        return pa.ListArray.from_arrays(create_offsets(lists), elements, arrow_type)
    if isinstance(spark_type, T.MapType):
        # Keys that differ in Python can be equal after their coercion.
        coerce_key = create_coercion(spark_type.keyType) if isinstance(spark_type.keyType, T.StringType) else lambda key: key
        maps = [{coerce_key(key): item for key, item in value.items()} if isinstance(value, dict) else None for value in values]
        keys = write_plain_values([key for value in maps if value for key in value], spark_type.keyType)
        if keys.null_count:
            raise ValueError(f"A key of the resulting map is None, or no {spark_type.keyType.simpleString()}")
        items = write_plain_values([item for value in maps if value for item in value.values()], spark_type.valueType)
        return pa.MapArray.from_arrays(create_offsets(maps), keys, items, arrow_type)
    coerce = create_coercion(spark_type)
    return create_array([None if value is None else coerce(value) for value in values], arrow_type)


def list_elements(value):
    """Spark makes a value of another type NULL, but fails on a collection that its JVM cannot unpickle."""
    if isinstance(value, (range, deque)):
        raise TypeError(f"The function must return a list, not {type(value).__name__}")
    return value if isinstance(value, (list, tuple, TypedArray)) else None


def create_offsets(collections):
    """A null offset marks a null row."""
    offsets = itertools.accumulate((len(value or ()) for value in collections), initial=0)
    return pa.array([None if value is None else offset for value, offset in zip([*collections, ()], offsets)], pa.int32())


def list_fields(value, names):
    if value is None:
        return [None] * len(names)
    if not isinstance(value, (tuple, list)):
        return list(map((value if isinstance(value, dict) else vars(value)).get, names))
    if len(value) != len(names):
        raise ValueError(f"The result has {len(value)} values, but its type has the fields {names}")
    return value


def create_coercion(spark_type):
    """Returns what maps an object to a value of a type that is not nested, or to None."""

    def wrap_integer(value):
        is_long = isinstance(value, int) and not isinstance(value, bool) and -(1 << 63) <= value < 1 << 63
        return (value + half_range) % (2 * half_range) - half_range if is_long else None

    def round_decimal(value):
        if not isinstance(value, decimal.Decimal):
            return None
        rounded = value.quantize(unit, context=context)
        if rounded.is_nan():
            raise OverflowError(f"The result {value} does not fit in {spark_type.simpleString()}")
        return rounded

    def encode_text(value):
        return value.encode() if isinstance(value, str) else value if isinstance(value, (bytes, bytearray)) else None

    if isinstance(spark_type, T.IntegralType):
        half_range = 1 << (arrow_types.to_arrow_type(spark_type).bit_width - 1)
        return wrap_integer
    if isinstance(spark_type, T.DecimalType):
        unit = decimal.Decimal(1).scaleb(-spark_type.scale)
        context = decimal.Context(prec=spark_type.precision, rounding=decimal.ROUND_HALF_UP, traps=[])
        return round_decimal
    if isinstance(spark_type, (T.BooleanType, T.FractionalType)):
        exact_class = EXACT_CLASSES[spark_type.typeName()]
        return lambda value: value if isinstance(value, exact_class) else None
    if isinstance(spark_type, T.StringType):
        return lambda value: None if value is None else format_value(value)
    return {"binary": encode_text, "void": lambda _: None}.get(spark_type.typeName(), spark_type.toInternal)


def format_value(value):
    """Returns the text that Spark's JVM gives a value, where that is more than an object's address."""
    if isinstance(value, str):
        return value
    if value is None or isinstance(value, bool):
        return {None: "null", True: "true", False: "false"}[value]
    if isinstance(value, float):
        if not math.isfinite(value):
            return {"nan": "NaN", "inf": "Infinity", "-inf": "-Infinity"}[str(value)]
        if value == 0 or 1e-3 <= abs(value) < 1e7:
            return repr(value)
        mantissa, exponent = format(decimal.Decimal(repr(value)).normalize(), "E").split("E")
        return f"{mantissa if '.' in mantissa else mantissa + '.0'}E{int(exponent)}"
    if isinstance(value, (list, tuple, set)):
        return "[" + ", ".join(map(format_value, value)) + "]"
    if isinstance(value, dict):
        return "{" + ", ".join(f"{format_value(key)}={format_value(item)}" for key, item in value.items()) + "}"
    return str(value)


def check_class(value, *classes):
    if not isinstance(value, classes):
        raise TypeError(f"The function must return {classes[0].__name__}, not {type(value).__name__}")


def check_names(names, schema):
    missing, unexpected = set(schema.names) - set(names), set(names) - set(schema.names)
    if missing or unexpected:
        raise ValueError(
            f"The result's columns differ from the schema. Missing: {sorted(missing)}. Unexpected: {sorted(map(str, unexpected))}"
        )


class Converter:
    def __init__(self, return_type, options):
        self.options = options
        self.arrow_type = arrow_types.to_arrow_type(return_type)

    @functools.cached_property
    def schema(self):
        return pa.schema(self.arrow_type)


class ArrowConverter(Converter):
    def read_column(self, array):
        return array

    read_argument = read_batch = read_table = read_column

    def read_key(self, array):
        return array[0]

    def write_column(self, array):
        check_class(array, pa.Array)
        return array.cast(self.arrow_type)

    def write_value(self, value):
        return self.write_column(pa.array([value]))

    def write_table(self, table, is_group):
        check_class(table, pa.Table, pa.RecordBatch)
        if not table.num_columns and not table.num_rows:
            return self.schema.empty_table()
        if is_group:
            check_names(table.schema.names, self.schema)
            table = table.select(self.schema.names)
        if table.num_columns < len(self.schema):
            raise ValueError(f"The result has the columns {table.schema.names}, but the schema has {self.schema.names}")
        for column, field in zip(table.columns, self.schema):
            if column.type != field.type and get_spark_type(column.type).simpleString() != get_spark_type(field.type).simpleString():
                raise TypeError(f"The result's column '{field.name}' has the type {column.type}, not {field.type}")
        return pa.table([column.cast(field.type) for column, field in zip(table.columns, self.schema)], schema=self.schema)


class PandasConverter(Converter):
    def __init__(self, return_type, options):
        super().__init__(return_type, options)
        self.create_reader = functools.cache(self.create_reader)
        self.create_writer = functools.cache(self.create_writer)

    def create_reader(self, arrow_type):
        return arrow_types._create_converter_to_pandas(
            get_spark_type(arrow_type), nullable=True, timezone=self.options.time_zone, struct_in_pandas="dict"
        )

    def create_writer(self, arrow_type):
        return arrow_types._create_converter_from_pandas(
            get_spark_type(arrow_type), timezone=self.options.time_zone, error_on_duplicated_field_names=False
        )

    def read_column(self, array):
        series = array.to_pandas(date_as_object=True, coerce_temporal_nanoseconds=True)
        return series if is_simple(array.type) else self.create_reader(array.type)(series)

    def read_argument(self, array):
        if pa.types.is_struct(array.type):
            return self.read_table(pa.table(array.flatten(), schema=pa.schema(array.type)))
        return self.read_column(array)

    def read_key(self, array):
        return self.read_column(array)[0]

    def read_table(self, table):
        # A column that pandas shares with Arrow would be read-only.
        frame = pd.DataFrame(dict(enumerate(map(self.read_frame_column, table.columns))), copy=True)
        frame.columns = table.schema.names
        return frame

    def read_frame_column(self, array):
        return array.to_numpy(zero_copy_only=False) if is_simple(array.type) else self.read_column(array)

    read_batch = read_table

    def write_series(self, series, arrow_type):
        if isinstance(series.dtype, pd.CategoricalDtype):
            series = series.astype(series.dtype.categories.dtype)
        if not is_simple(arrow_type):
            series = self.create_writer(arrow_type)(series)
        if self.options.coerces_int_to_decimal and pa.types.is_decimal(arrow_type) and series.dtype.kind in "iu":
            series = series.map(decimal.Decimal, na_action="ignore")
        try:
            try:
                return create_array(series, arrow_type, from_pandas=True, safe=self.options.is_safe)
            except pa.ArrowInvalid:
                return create_array(series, None, from_pandas=True).cast(arrow_type, safe=self.options.is_safe)
        except (TypeError, ValueError) as error:
            raise type(error)(f"Cannot convert the result '{series.name}' of type {series.dtype} to {arrow_type}: {error}") from None

    def write_column(self, result):
        if pa.types.is_struct(self.arrow_type):
            return pa.StructArray.from_arrays(self.write_columns(result, is_group=False), fields=list(self.arrow_type))
        check_class(result, pd.Series)
        return self.write_series(result, self.arrow_type)

    def write_value(self, value):
        return self.write_series(pd.Series([value]), self.arrow_type)

    def write_table(self, frame, is_group):
        return pa.table(self.write_columns(frame, is_group), schema=self.schema)

    def write_columns(self, frame, is_group):
        """Matches columns by name, or by position if none has a name. Only a group may have no extra ones."""
        check_class(frame, pd.DataFrame)
        labels = frame.columns.tolist()
        if not labels and not len(frame):
            return [pa.array([], field.type) for field in self.schema]
        if any(isinstance(label, str) for label in labels):
            check_names(labels if is_group else set(labels) & set(self.schema.names), self.schema)
            labels = self.schema.names
        elif len(labels) < len(self.schema) or (is_group and len(labels) > len(self.schema)):
            raise ValueError(f"The result has {len(labels)} columns, but the schema has {len(self.schema)}")
        return [self.write_series(frame[label], field.type) for label, field in zip(labels, self.schema)]
