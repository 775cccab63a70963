"""Draw docs/images/speed.svg from the main job's table in docs/performance.md. Usage: python3 benchmarks/draw_chart.py"""
import re
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"
TITLE = "Attribution job, 26 million clicks, 16 cores: median seconds"
WIDTH, LABEL_WIDTH, MAX_BAR_WIDTH, TITLE_HEIGHT, ROW_HEIGHT = 720, 250, 410, 44, 28


def read_medians() -> dict[str, float]:
    """Return each engine's median seconds in the table's first column of figures, except the baseline commit's."""
    table = re.search(r"(?m)^\| Engine .*\n(\|.*\n)+", (DOCS / "performance.md").read_text())[0]
    return {engine: float(seconds) for engine, seconds in re.findall(r"(?m)^\| ([^|]+) \| ([0-9.]+) \(", table) if "BASELINE" not in engine}


def main() -> None:
    medians = read_medians()
    height = TITLE_HEIGHT + ROW_HEIGHT * len(medians) + 10
    lines = [f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" font-family="sans-serif" font-size="14" fill="#1f2328">',
             f'<rect width="{WIDTH}" height="{height}" rx="6" fill="white"/>', f'<text x="16" y="27" font-weight="bold">{TITLE}</text>']
    for index, engine in enumerate(sorted(medians, key=medians.get)):
        y, bar_width = TITLE_HEIGHT + ROW_HEIGHT * index, round(MAX_BAR_WIDTH * medians[engine] / max(medians.values()))
        color = "#0969da" if engine.startswith("Lineal,") else "#afb8c1"
        lines.append(f'<text x="{LABEL_WIDTH - 10}" y="{y + 15}" text-anchor="end">{engine}</text>'
                     f'<rect x="{LABEL_WIDTH}" y="{y}" width="{bar_width}" height="20" fill="{color}"/>'
                     f'<text x="{LABEL_WIDTH + bar_width + 8}" y="{y + 15}">{medians[engine]}</text>')
    (DOCS / "images/speed.svg").write_text("\n".join([*lines, "</svg>\n"]))


if __name__ == "__main__":
    main()
