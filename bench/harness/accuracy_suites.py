"""The cases behind each table of docs/accuracy.md."""

from functools import partial

from harness.accuracy_case import Case
from harness.datasets import Shape
from harness.structured_kinds import STRUCTURED_KINDS

CENTER_KINDS = ("nightly", "overlapping_clusters", "image_patches", "unclustered")
make_ascent_case = partial(Case, is_full_search=False)

SUITES: dict[str, list[Case]] = {
    "centers": [
        make_ascent_case(kind, shape, epsilon, step_count=0)
        for epsilon in (0.1, 0.05)
        for shape in (
            Shape(50_000, 64, 1000),
            Shape(200_000, 64, 1000),
            Shape(100_000, 256, 500),
            Shape(1_000_000, 64, 500),
        )
        for kind in CENTER_KINDS
    ],
    "structure": [
        Case(kind, shape, step_count=step_count)
        for shape, step_count in ((Shape(200_000, 256, 48), 10),)
        for kind in STRUCTURED_KINDS
    ],
    "20m": [
        *(make_ascent_case("nightly", Shape(20_000_000, 36, 200), epsilon, step_count=30) for epsilon in (0.05, 0.1)),
        *(
            make_ascent_case(
                "nightly",
                Shape(20_000_000, 36, 5000),
                epsilon,
                step_count=step_count,
                baseline_run_count=1,
                seeding_row_count=1_000_000,
            )
            for epsilon, step_count in ((0.1, 0), (0.05, 12))
        ),
    ],
}
