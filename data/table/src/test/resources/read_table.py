"""Checks the table that PyIcebergTest wrote. Argument: the table directory."""

import sys
from datetime import date, datetime, timezone
from decimal import Decimal

from pyiceberg.expressions import EqualTo, GreaterThan
from pyiceberg.table import StaticTable


def create_row(day):
    return {
        "id": day,
        "day": date(2027, 1, day),
        "site name": f"é/{day}",
        "flag": day == 1,
        "ratio": day + 0.5,
        "score": day * 1e10,
        "price": Decimal(day * 101 - 150) / 100,
        "total": Decimal(f"{day}000000000000000000000.5"),
        "instant": datetime(1970, 1, 1, 0, 0, day, 1, timezone.utc),
        "local": datetime(1969, 1, day, 3, 4),
        "tags": [{"n": day}],
    }


table = StaticTable.from_metadata(sys.argv[1])
rows = sorted(table.scan().to_arrow().to_pylist(), key=lambda row: row["id"] or 0)
assert rows == [dict.fromkeys(create_row(1)) | {"tags": []}, create_row(1), create_row(2)], rows

for predicate in (
    EqualTo("day", "2027-01-02"),
    EqualTo("site name", "é/2"),
    GreaterThan("price", "0.00"),
    GreaterThan("id", 1),
    GreaterThan("score", 1.5e10),
    GreaterThan("local", "1969-01-01T12:00:00"),
):
    scan = table.scan(row_filter=predicate)
    assert len(scan.plan_files()) == 1, predicate
    assert scan.to_arrow().to_pylist() == [create_row(2)], predicate
