"""Invokes a function in the way of its PythonEvalType, on Arrow batches."""

import inspect
import itertools
import pickle

import lineal_conversion as conversion

PLAIN, ARROW_PLAIN = 100, 101
SCALAR_TYPES = {200, 250}
ITERATOR_TYPES = {204, 251}
AGGREGATE_TYPES = {202, 252}
MAP_TYPES = {205, 207}
COGROUP_TYPES = {206, 210}
GROUP_ITERATOR_TYPES = {215, 216}
ARROW_TYPES = {207, 209, 210, 215, 250, 251, 252}

PAGE_ROW_COUNT = 4096
PAGE_BYTES = 4 << 20
ROWS_PER_PROGRESS_CHECK = 64


def create_call(definition, report_progress):
    global pa
    # These imports wait until the runner can report their failure.
    import pyarrow as pa

    conversion.import_packages()
    eval_type = definition["function"]["eval_type"]
    for eval_types, call_class in [
        ({PLAIN, ARROW_PLAIN}, RowCall),
        (SCALAR_TYPES, ColumnCall),
        (ITERATOR_TYPES, IteratorCall),
        (AGGREGATE_TYPES, AggregateCall),
        (MAP_TYPES, MapCall),
    ]:
        if eval_type in eval_types:
            return call_class(definition, report_progress)
    return GroupCall(definition, report_progress)


class Call:
    def __init__(self, definition, report_progress):
        from pyspark.util import fail_on_stopiteration

        description = definition["function"]
        with open(definition["code_path"], "rb") as code:
            self.user_function, self.return_type = pickle.load(code)
        # A StopIteration would silently end the loop over the rows.
        self.function = fail_on_stopiteration(self.user_function)
        self.eval_type = description["eval_type"]
        self.names = description["argument_names"]
        self.key_count = definition["key_count"]
        self.report_progress = report_progress
        self.options = conversion.Options(description["properties"], definition["time_zone"])
        converter_class = conversion.ArrowConverter if self.eval_type in ARROW_TYPES else conversion.PandasConverter
        self.converter = converter_class(self.return_type, self.options)

    def invoke_function(self, *arguments):
        keywords = [name for name in self.names if name]
        count = len(arguments) - len(keywords)
        return self.function(*arguments[:count], **dict(zip(keywords, arguments[count:])))

    def split_batch(self, batch):
        size = self.options.max_batch_row_count
        return [batch.slice(start, size) for start in range(0, len(batch), size)] if size > 0 else [batch]

    def evaluate_batch(self, batch):
        arrays = self.compute_arrays(batch)
        return pa.record_batch([arrays[0] if len(arrays) == 1 else pa.concat_arrays(arrays)], ["result"])

    def finish_call(self):
        pass


class RowCall(Call):
    def compute_arrays(self, batch):
        columns = [conversion.read_values(column, self.options) for column in batch.columns]
        function = self.invoke_function if any(self.names) else self.user_function
        values = map(function, *columns) if columns else (function() for _ in range(len(batch)))
        results = []
        for end in range(0, len(batch), ROWS_PER_PROGRESS_CHECK):
            results += itertools.islice(values, ROWS_PER_PROGRESS_CHECK)
            if len(results) < min(end + ROWS_PER_PROGRESS_CHECK, len(batch)):
                raise RuntimeError("The function raised StopIteration")
            self.report_progress()
        write = conversion.write_plain_values if self.eval_type == PLAIN else conversion.write_checked_values
        return [write(results, self.return_type, self.options)]


class ColumnCall(Call):
    def compute_arrays(self, batch):
        arrays = []
        for part in self.split_batch(batch):
            arrays.append(self.converter.write_column(self.invoke_function(*map(self.converter.read_argument, part.columns))))
            check_length(len(arrays[-1]), len(part))
        return arrays


def check_length(result_count, input_count):
    if result_count != input_count:
        raise RuntimeError(f"The function returned {result_count} values for {input_count} rows; the lengths must be equal")


class IteratorCall(Call):
    """Keeps one generator for all pages, so that its setup runs once.

    A page's results are due before the next page exists. If the function reads ahead, its input
    therefore ends, and the next page starts another generator.
    """

    results = None

    def read_arguments(self):
        while self.pending:
            arguments = tuple(map(self.converter.read_argument, self.pending.pop(0).columns))
            yield arguments[0] if len(arguments) == 1 else arguments
        self.has_input_ended = True

    def compute_arrays(self, batch):
        self.pending = self.split_batch(batch)
        if self.results is None:
            self.has_input_ended = False
            self.results = map(self.converter.write_column, self.function(self.read_arguments()))
        arrays, result_count = [], 0
        for array in self.results:
            arrays.append(array)
            result_count += len(array)
            if result_count >= len(batch):
                break
        check_length(result_count, len(batch))
        if self.pending:
            raise RuntimeError("The function returned values for rows that it has not read")
        if self.has_input_ended:
            self.finish_call()
        return arrays

    def finish_call(self):
        check_length(sum(map(len, self.results or [])), 0)
        self.results = None


class AggregateCall(Call):
    def compute_arrays(self, batch):
        arrays = []
        for group in batch.column(0):
            value = self.invoke_function(*map(self.converter.read_column, group.values.flatten()))
            arrays.append(self.converter.write_value(value))
            self.report_progress()
        return arrays


class MapCall(Call):
    """The input has the keys, the values, and a flag for each row that starts a group."""

    def select_values(self, batch):
        return batch.select(range(self.key_count, batch.num_columns - 1)).rename_columns(self.names[self.key_count :])

    def compute_tables(self, batches):
        inputs = (self.converter.read_batch(self.select_values(part)) for batch in batches for part in self.split_batch(batch))
        for result in self.function(inputs):
            yield self.converter.write_table(result, is_group=False)

    def map_batches(self, batches):
        """Yields pages of bounded size. Only the results of groups are held back to fill them."""
        min_row_count = 1 if self.eval_type in MAP_TYPES else PAGE_ROW_COUNT
        tables, row_count, byte_count = [], 0, 0
        for table in self.compute_tables(batches):
            if len(table):
                tables.append(table)
                row_count += len(table)
                byte_count += table.get_total_buffer_size()
            if row_count >= min_row_count or byte_count >= PAGE_BYTES:
                yield from split_pages(tables)
                tables, row_count, byte_count = [], 0, 0
        yield from split_pages(tables)


def split_pages(tables):
    if tables:
        table = pa.concat_tables(tables)
        size = max(1, min(2 * PAGE_ROW_COUNT, len(table) * PAGE_BYTES // max(1, table.nbytes)))
        for start in range(0, len(table), size):
            yield from table.slice(start, size).combine_chunks().to_batches()


class GroupCall(MapCall):
    def __init__(self, definition, report_progress):
        super().__init__(definition, report_progress)
        table_count = 2 if self.eval_type in COGROUP_TYPES else 1
        self.takes_key = len(inspect.getfullargspec(self.user_function).args) > table_count

    def split_groups(self, batches):
        """Yields the number of a group, a batch whose first row has its key, and some of its rows."""
        group_number = 0
        for batch in batches:
            flags = batch.column(batch.num_columns - 1).to_numpy(zero_copy_only=False)
            bounds = sorted({0, len(batch), *flags.nonzero()[0].tolist()})
            values = self.select_values(batch)
            for start, end in zip(bounds, bounds[1:]):
                group_number += bool(flags[start])
                yield group_number, batch.slice(start, 1) if self.takes_key else None, values.slice(start, end - start)

    def compute_tables(self, batches):
        for _, parts in itertools.groupby(self.split_groups(batches), lambda part: part[0]):
            _, key_row, first_rows = next(parts)
            rows = itertools.chain([first_rows], (part[2] for part in parts))
            arguments = [tuple(map(self.converter.read_key, key_row.columns[: self.key_count]))] if self.takes_key else []
            if self.eval_type in GROUP_ITERATOR_TYPES:
                inputs = (self.converter.read_batch(part) for batch in rows for part in self.split_batch(batch))
                results = self.function(*arguments, inputs)
            else:
                table = pa.Table.from_batches(rows)
                tables = map(select_side, table.columns) if self.eval_type in COGROUP_TYPES else [table]
                results = [self.function(*arguments, *map(self.converter.read_table, tables))]
            for result in results:
                yield self.converter.write_table(result, is_group=True)
            self.report_progress()


def select_side(structs):
    """A cogroup has a struct per side, which is null in the rows of the other."""
    return pa.table(structs.drop_null().flatten(), schema=pa.schema(structs.type))
