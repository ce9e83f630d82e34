import json
import pickle

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import coreset
from harness.product import CommandError, run_command

COLUMN_NAMES = list("abcdef")


@pytest.fixture
def table(rows):
    return pa.table([*rows.T, [f"shopper-{index}" for index in range(len(rows))]], names=[*COLUMN_NAMES, "user"])


def test_saved_and_pickled_models_hold_no_rows(table, rows, tmp_path):
    model = coreset.CoresetKMeans(4, standardize=True, metric="cosine").fit(table, id_column="user")
    model.save(tmp_path / "model.cbor")
    pickled = pickle.dumps(model)
    for contents in (pickled, (tmp_path / "model.cbor").read_bytes()):
        assert len(contents) < 2 * len(rows)
        assert b"shopper" not in contents
    for restored in (pickle.loads(pickled), coreset.CoresetKMeans.load(tmp_path / "model.cbor")):
        assert restored.get_params() == model.get_params()
        assert restored.feature_names_in_.tolist() == COLUMN_NAMES
        np.testing.assert_array_equal(restored.transform(rows), model.transform(rows))
        np.testing.assert_array_equal(restored.predict(table), model.labels_)


def test_cluster_sizes_of_a_file_are_weights_as_for_a_table(table, tmp_path):
    table = table.append_column("visits", [np.full(len(table), 3.0)])
    pq.write_table(table, tmp_path / "rows.parquet")
    for source in (table, tmp_path / "rows.parquet"):
        model = coreset.CoresetKMeans(4).fit(source, id_column="user", weight_column="visits")
        assert model.cluster_sizes_.sum() == pytest.approx(3 * len(table))


def test_pickled_state_without_init_can_be_fitted_again(rows):
    model = coreset.CoresetKMeans(4).fit(rows)
    del model.init
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(model)).fit(rows).labels_, model.labels_)


@pytest.mark.parametrize("name", ["first", "first/model.cbor"])
def test_parquet_output_and_saved_model_give_initial_centers(rows, tmp_path, name):
    np.save(tmp_path / "rows.npy", 100 + 7 * rows)
    options = {"k": 4, "standardize": True, "format": "parquet", "json": True}
    run_command("run", tmp_path / "rows.npy", output_directory=tmp_path / "first", **options)
    options |= {"initial_centers": tmp_path / name, "output_directory": tmp_path / "second"}
    report = json.loads(run_command("run", tmp_path / "rows.npy", **options))
    assert max(report["drift"]["distances"]) < 1e-3


def test_model_of_a_job_labels_other_files_as_the_job_does(table, tmp_path):
    pq.write_table(table, tmp_path / "rows.parquet")
    options = {"k": 4, "standardize": True, "assign": True, "id_column": "user"}
    report = json.loads(
        run_command("run", tmp_path / "rows.parquet", output_directory=tmp_path / "job", json=True, **options)
    )
    expected = pq.read_table(tmp_path / "job/labels.parquet")
    (tmp_path / "new").mkdir()
    pq.write_table(table[:500].select(table.column_names[::-1]), tmp_path / "new/part-2.parquet")
    pyarrow.csv.write_csv(table[500:], tmp_path / "new/part-10.csv")

    options = {"model": tmp_path / "job/model.cbor", "output": tmp_path / "labels.parquet"}
    totals = json.loads(run_command("predict", tmp_path / "new", id_column="user", json=True, **options))

    labels = pq.read_table(tmp_path / "labels.parquet")
    assert labels.drop_columns("distance").to_pydict() == expected.drop_columns(["distance", "partition"]).to_pydict()
    np.testing.assert_allclose(labels["distance"], expected["distance"], rtol=1e-5)
    assert totals["cost"] == pytest.approx(report["assignment"]["exact_cost"], rel=1e-6)
    model = coreset.CoresetKMeans.load(options["model"])
    assert model.predict(tmp_path / "new").tolist() == expected["label"].to_pylist()
    assert model.score((tmp_path / "new").glob("*")) == -totals["cost"]


def test_labels_without_ids_name_the_file_and_the_row_in_it(rows, tmp_path):
    (tmp_path / "input").mkdir()
    rows[3, 0] = np.nan
    shards = {"shard_2.npy": rows[:501], "shard_10.npy": rows[501:]}
    for name, shard in shards.items():
        np.save(tmp_path / "input" / name, shard)
    output_directory = tmp_path / "job"
    run_command("run", tmp_path / "input", k=4, assign=True, skip_invalid_rows=True, output_directory=output_directory)
    options = {"model": output_directory / "model.cbor", "output": tmp_path / "labels.parquet"}
    run_command("predict", tmp_path / "input", skip_invalid_rows=True, **options)

    expected = [(str(tmp_path / "input" / name), row) for name, shard in shards.items() for row in range(len(shard))]
    del expected[3]
    for directory in (output_directory, tmp_path):
        labels = pq.read_table(directory / "labels.parquet").to_pydict()
        assert list(zip(labels["file"], labels["file_row"], strict=True)) == expected


def test_predict_refuses_bad_input_and_keeps_earlier_output(rows, table, tmp_path):
    model_path, output_path = tmp_path / "model.cbor", tmp_path / "rows.parquet"
    coreset.CoresetKMeans(4).fit(rows).save(model_path)
    pq.write_table(table, output_path)
    np.save(tmp_path / "narrow.npy", rows[:, :5])
    with pytest.raises(CommandError, match=r"narrow\.npy: the rows have dimension=5, expected 6"):
        run_command("predict", tmp_path / "narrow.npy", model=model_path, output=output_path)
    for path in (output_path, model_path):
        with pytest.raises(CommandError, match="it is an input file"):
            run_command("predict", output_path, model=tmp_path, output=path)
    assert pq.read_table(output_path) == table

    contents = model_path.read_bytes()
    for index in range(len(contents)):
        for damaged in (contents[:index], contents[:index] + bytes([contents[index] ^ 1]) + contents[index + 1 :]):
            model_path.write_bytes(damaged)
            with pytest.raises(coreset.InvalidArgumentError, match=r"model\.cbor"):
                coreset.CoresetKMeans.load(model_path)
