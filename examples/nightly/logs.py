"""Generates small gzip JSON logs of clicks and orders."""

import gzip
import json
import random
from datetime import datetime, time, timedelta

CLICK_COUNT = 2000
ORDER_COUNT = 200
VISITOR_COUNT = 3000
ERASED_VISITOR_ID = "visitor-erased"


def draw_timestamp(generator, day):
    return (datetime.combine(day, time()) + timedelta(seconds=generator.randrange(86400))).isoformat() + "Z"


def draw_visitor_id(generator):
    return f"visitor-{generator.randrange(VISITOR_COUNT)}"


def generate_click_lines(day, cost_sign):
    """Includes duplicates, truncated lines and a value of the wrong type."""
    generator = random.Random(f"clicks {day}")
    clicks = [
        {
            "click_id": day.toordinal() * CLICK_COUNT + index,
            "visitor_id": ERASED_VISITOR_ID if index < 2 and day.day < 4 else draw_visitor_id(generator),
            "campaign_id": generator.randrange(8),
            "landing_url": "https://shop.example/?utm_source=" + generator.choice(["search", "mail", "social", "crawler"]),
            "cost_micros": cost_sign * generator.randrange(1, 10**6),
            "click_ts": draw_timestamp(generator, day),
        }
        for index in range(CLICK_COUNT)
    ]
    clicks[2]["cost_micros"] = "n/a"
    lines = [json.dumps(click) for click in clicks]
    return lines + lines[-20:] + [lines[0][:70], lines[3][:25], "502 Bad Gateway"]


def generate_order_lines(day, first_day):
    """Each order of the last 4 days has a day of arrival, and some have a later day of cancellation."""
    lines = []
    for age in range(min(3, (day - first_day).days) + 1):
        order_day = day - timedelta(days=age)
        generator = random.Random(f"orders {order_day}")
        for index in range(ORDER_COUNT):
            order = {
                "order_id": order_day.toordinal() * ORDER_COUNT + index,
                "visitor_id": ERASED_VISITOR_ID if index == 0 and order_day == first_day else draw_visitor_id(generator),
                "revenue": generator.randrange(100, 20000) / 100,
                "order_ts": draw_timestamp(generator, order_day),
            }
            arrival_age = generator.choice([0] * 7 + [1, 2, 3])
            cancellation_age = arrival_age + generator.randrange(1, 20)
            if age in (arrival_age, cancellation_age):
                lines.append(json.dumps(order | {"status": "completed" if age == arrival_age else "cancelled"}))
    return lines


def write_logs(directory, day, first_day, cost_sign=1):
    for name, lines in ("clicks", generate_click_lines(day, cost_sign)), ("orders", generate_order_lines(day, first_day)):
        day_directory = directory / name / str(day)
        day_directory.mkdir(parents=True, exist_ok=True)
        for part in range(2):
            (day_directory / f"part-{part}.json.gz").write_bytes(gzip.compress("\n".join(lines[part::2]).encode()))
