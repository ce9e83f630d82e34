"""A cold job leaves the relays its centers, and no result depends on whether they still have them."""

import numpy as np
from fleet import Fleet

K = 384
DIMENSION = 128
DAY_COUNT = 12
DAY_ROW_COUNT = 18_000  # Per site. The window exceeds the reservoir.


def count_downstream_bytes(report, *steps):
    return sum(
        link["downstream_bytes"] for link in report["links"] if link["is_cross_region"] and link["step"] in steps
    )


def test_second_night_sends_no_initial_centers_unless_the_relays_have_restarted(tmp_path):
    random = np.random.default_rng(0)
    means = random.normal(size=(K, DIMENSION)).astype(np.float32)
    with Fleet(tmp_path) as fleet:
        for day in range(DAY_COUNT + 1):
            for site in Fleet.SITES:
                noise = random.standard_normal((DAY_ROW_COUNT, DIMENSION), np.float32)
                rows = means[random.integers(K, size=DAY_ROW_COUNT)] + noise
                fleet.ingest_rows(site, rows.astype(np.float16), partition=str(day))
        first = fleet.run_job(K, last_partition=str(DAY_COUNT - 1))
        options = {"first_partition": "1", "warm_start_job_id": first["job_id"]}

        second = fleet.run_job(K, **options)
        with fleet.stop_nodes():
            pass
        restarted = fleet.run_job(K, **options)

    assert second["plan"]["is_inherited"]
    assert second["solver"]["is_warm_start_kept"]
    # Both jobs send their solution from scratch. All centers take about 5 bits a value.
    steps = ("sample", "coreset", "refine")
    # That solution and both refinements take about 9 bits a value.
    assert count_downstream_bytes(second, *steps) < K * DIMENSION * 11 / 8
    assert count_downstream_bytes(restarted, *steps) - count_downstream_bytes(second, *steps) > K * DIMENSION * 5 / 8
    assert restarted["digest"] == second["digest"]
