"""A file without any vector has no dimension, and its rows are invalid like any others."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from shopper_rows import make_shoppers, read_labeled_ids

import coreset

NULL_ROWS = pa.table({"shopper": [100, 101], "embedding": pa.array([None, []], pa.list_(pa.float32()))})
OPTIONS = {"id_column": "shopper", "skip_invalid_rows": True}


@pytest.fixture
def input_directory(tmp_path):
    directory = tmp_path / "input"
    directory.mkdir()
    for index, rows in enumerate([NULL_ROWS, make_shoppers(range(40)), NULL_ROWS.slice(1)]):
        pq.write_table(rows, directory / f"part-{index}.parquet")
    return directory


@pytest.mark.parametrize("register", [False, True])
def test_ingest_skips_a_file_of_null_vectors(input_directory, tmp_path, register):
    with coreset.LocalCluster(site_count=1, thread_count=2, output_roots=[tmp_path]) as cluster:
        site = cluster.site_names[0]
        options = {"site": site, "config_path": cluster.config_path, "partition": "1", "register": register}
        with pytest.raises(coreset.InvalidArgumentError, match="null or empty"):
            coreset.ingest_rows(input_directory, id_column="shopper", **options)
        with pytest.raises(coreset.InvalidArgumentError, match="all 2 rows are invalid"):
            coreset.ingest_rows(input_directory / "part-0.parquet", **OPTIONS, **options)
        assert coreset.ingest_rows(input_directory, **OPTIONS, **options)["skipped_row_count"] == 3
        assert read_labeled_ids(cluster.client, tmp_path / "labels") == {(site, "1"): list(range(40))}


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_the_estimator_skips_a_file_of_null_vectors(input_directory):
    model = coreset.CoresetKMeans(n_clusters=4).fit(input_directory, **OPTIONS)
    assert list(model.ids_) == list(range(40))
    assert list(model.predict(input_directory, **OPTIONS)) == list(model.labels_)
    with pytest.raises(coreset.InvalidArgumentError):
        coreset.CoresetKMeans(n_clusters=1).fit(NULL_ROWS, **OPTIONS)
