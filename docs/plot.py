"""Draws rollouts.svg from the first table under "Rollouts" in performance.md. Run it after changing that table: python3 docs/plot.py"""

import re
from collections import defaultdict
from pathlib import Path
from statistics import median

TARGET = 10_800
WIDTH, HEIGHT = 640, 270
LEFT, RIGHT, TOP, BOTTOM = 56, 560, 40, 222
# The picture has no background, so each colour has to show on both white and black.
INK, COLOURS = "#737d89", ("#2f81f7", "#c76a1c", "#2e9a55")


def number(cell: str) -> int:
    return int(re.sub(r"\D", "", cell))


def read_table(page: str) -> tuple[list[int], dict[str, list[list[str]]]]:
    """Returns the rates, and each version's runs. A run has a cell for each rate, which is empty if it did not get that far."""
    table = re.findall(r"(?m)(?:^\|.*\n)+", page.partition("\n## Rollouts\n")[2])[0]
    header, _, *rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in table.splitlines())
    runs = defaultdict[str, list[list[str]]](list)
    for version, *cells in rows:
        runs[version].append(cells)
    return [number(cell) for cell in header[1:]], runs


def text(x: int, y: int, words: str, anchor: str = "start", colour: str = INK) -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def dot(x: int, y: int, colour: str, missed: bool) -> str:
    return f'<circle cx="{x}" cy="{y}" r="3" stroke="{colour}" fill="{"none" if missed else colour}"/>'


def draw(rates: list[int], versions: dict[str, list[list[str]]]) -> list[str]:
    def x(rate: int) -> int:
        return round(LEFT + (RIGHT - LEFT) * rate / rates[-1])

    def y(figure: float) -> int:
        return round(BOTTOM - (BOTTOM - TOP) * figure / TARGET)

    parts = [text(8, 18, "Verified rollouts an hour, for each core"), text((LEFT + RIGHT) // 2, HEIGHT - 8, "Arrivals an hour", "middle")]
    parts += [dot(350, 14, INK, False), text(360, 18, "A run"), dot(415, 14, INK, True), text(425, 18, "One that missed a wait")]
    for figure in range(0, TARGET + 1, TARGET // 4):
        style = 'stroke-dasharray="5 4"' if figure == TARGET else 'opacity=".25"'
        parts += [f'<path d="M{LEFT} {y(figure)}H{RIGHT}" stroke="{INK}" {style}/>', text(LEFT - 6, y(figure) + 4, f"{figure:,}", "end")]
    parts += [text(RIGHT + 16, TOP + 4, "Target"), *(text(x(rate), BOTTOM + 18, f"{rate:,}", "middle") for rate in rates)]
    for index, (version, runs) in enumerate(versions.items()):
        colour, line = COLOURS[index], []
        for rate, *cells in zip(rates, *runs, strict=True):
            if reached := [cell for cell in cells if cell]:
                first = x(rate) - 4 * (len(reached) - 1)  # side by side, so that no run hides another
                parts += [dot(first + 8 * n, y(number(cell)), colour, cell.startswith("(")) for n, cell in enumerate(reached)]
                line.append((x(rate), y(median(map(number, reached)))))
        points = " ".join(f"{across},{down}" for across, down in line)
        parts += [f'<polyline points="{points}" fill="none" stroke="{colour}"/>', text(line[-1][0] + 16, line[-1][1] + 4, version, colour=colour)]
    return parts


if __name__ == "__main__":
    docs = Path(__file__).parent
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="Helvetica, Arial, sans-serif" font-size="13">'
    (docs / "rollouts.svg").write_text("\n".join([head, *draw(*read_table((docs / "performance.md").read_text())), "</svg>\n"]))
