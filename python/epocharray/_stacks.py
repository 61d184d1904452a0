"""When astropy stacks tables, it keeps the header of only the last, but the HISTORY of all. So
that gets lines which show where they differ, as from dataflow/tables/annotations.h."""
import re
from typing import Any, Mapping

OTHER_BOXES = "its joined parts differ in their box"
OTHER_CONSTANTS = "a different constant for each joined part"


def history_marks(header: Mapping[str, Any]) -> list[str]:
    pairs = {(kind["softening"], kind["max_physical_softening"])
             for kind in header.get("kinds", ())}
    if "run" in header and not pairs:
        pairs.add((header["run"]["softening"], 0))
    pairs |= {(length, 0) for length in header.get("lost_softening", ())}
    marks = [f"softening={length}/{most}" for length, most in sorted(pairs)]
    if "box" in header or "G" in header:
        marks.append("box=" + "/".join(f"{side:.9g}" for side in header.get("box", (0, 0, 0))))
    if "G" in header:
        marks.append(f"G={header['G']:.9g}")
    return [f"epocharray-{mark}" for mark in marks]


def forget_what_differs(history: str, header: dict[str, Any]) -> None:
    def marks(name: str) -> set[tuple[float, ...]]:
        found = re.findall(rf"epocharray-{name}=([-+.e/\d]+)", history)
        return {tuple(map(float, numbers.split("/"))) for numbers in found}

    if len(marks("box")) > 1:
        header.pop("box", None)
        header["box_doubt"] = OTHER_BOXES
    if len(marks("G")) > 1:
        header.pop("G", None)
        header["unknown_G"] = OTHER_CONSTANTS
    if len(header.get("kinds", ())) <= 1 and len(marks("softening")) > 1:
        header.pop("kinds", None)
        header["lost_softening"] = sorted(mark[0] for mark in marks("softening") if mark[0] > 0)
