"""`predict` labels the files that its model was fitted on."""

import numpy as np
import pandas as pd
import pytest

from harness.product import CommandError, run_command, run_job


def predict_labels(path, model_directory, **options):
    output_path = model_directory / "predicted.parquet"
    run_command("predict", path, model=model_directory, output=output_path, **options)
    return pd.read_parquet(output_path)["label"]


def test_part_without_rows_is_accepted(rows, tmp_path):
    frame = pd.DataFrame({"shopper": [f"u{index}" for index in range(len(rows))], "embedding": list(rows)})
    (directory := tmp_path / "input").mkdir()
    frame.to_parquet(directory / "part.0.parquet")
    frame[:0].to_parquet(directory / "part.1.parquet")
    run_job(directory, tmp_path / "model", k=4, threads=2, id_column="shopper")
    assert len(predict_labels(directory, tmp_path / "model", id_column="shopper")) == len(rows)


def test_windows_1252_header_is_matched_with_the_model(rows, tmp_path):
    frame = pd.DataFrame(rows, columns=["quantité", "größe", *"cdef"])
    frame.to_csv(path := tmp_path / "rows.csv", index=False, encoding="cp1252")
    run_job(path, tmp_path / "model", k=4, threads=2, json=True)
    expected_labels = predict_labels(path, tmp_path / "model")
    frame.iloc[:, ::-1].to_csv(path, index=False, encoding="cp1252")
    np.testing.assert_array_equal(predict_labels(path, tmp_path / "model"), expected_labels)


def test_file_without_a_header_gets_no_wrong_labels_after_its_ingest_reordered_the_columns(fleet, rows, tmp_path):
    np.savetxt(path := tmp_path / "rows.csv", rows[:, ::-1], delimiter=",")
    fleet.ingest_rows(fleet.A, path, feature_columns=[f"f{index}" for index in reversed(range(6))])
    for site in (fleet.A, fleet.B):
        fleet.ingest_rows(site, rows[:100] + 1)
    job_id = fleet.run_job(4, allow_empty_sites=True)["job_id"]
    fleet.run_command("fetch", job_id, output_directory=tmp_path / "model")
    expected_labels = np.square(rows[:, None] - fleet.client.fetch_centers(job_id)).sum(axis=2).argmin(axis=1)
    with pytest.raises(CommandError, match="pass --feature-columns f5,f4,f3,f2,f1,f0"):
        predict_labels(path, tmp_path / "model")
    labels = predict_labels(path, tmp_path / "model", feature_columns="f5,f4,f3,f2,f1,f0")
    np.testing.assert_array_equal(labels, expected_labels)


def test_uint64_ids_return_as_integers(rows, tmp_path):
    ids = np.uint64(2**63) + np.arange(len(rows), dtype=np.uint64)
    pd.DataFrame({"shopper": ids, "embedding": list(rows)}).to_parquet(path := tmp_path / "rows.parquet")
    run_job(path, tmp_path / "model", k=4, threads=2, id_column="shopper")
    predict_labels(path, tmp_path / "model", id_column="shopper")
    assert pd.read_parquet(tmp_path / "model/predicted.parquet")["id"].tolist() == ids.tolist()
