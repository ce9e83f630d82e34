"""Ingest from an S3 server, jobs on registered objects, and the export of labels to it."""

import collections
import gzip
import io
import itertools
import json
import ssl
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from s3_server import ACCESS_KEY, SECRET_KEY, S3Proxy, make_aws_environment
from shopper_rows import (
    finish_job,
    finish_operation,
    list_partition_digests,
    make_embeddings,
    make_shoppers,
    read_labeled_ids,
)

import coreset
from polling import wait_until


class Store:
    def __init__(self, cluster, server, proxy, prefix_uri):
        self.client, self.sites, self.config_path = cluster.client, cluster.site_names, cluster.config_path
        self.server, self.proxy, self.prefix_uri = server, proxy, prefix_uri
        self.data_uri = f"{prefix_uri}/data"

    def write_day(self, day, row_count=200):
        """Returns the URIs."""
        uris = [f"{self.data_uri}/{site}/dt={day}/part-0.parquet" for site in self.sites]
        for index, uri in enumerate(uris):
            first_id = (2 * day + index) * row_count
            self.server.write_table(uri, make_shoppers(range(first_id, first_id + row_count)))
        return uris

    def ingest_everywhere(self, pattern=None, **options):
        options = {"register": True, "id_column": "shopper"} | options
        return finish_operation(
            self.client, self.client.ingest_files(pattern or f"{self.data_uri}/{{site}}", **options)
        )

    def ingest_rows(self, source, **options):
        return coreset.ingest_rows(source, site=self.sites[0], config_path=self.config_path, **options)

    def run_job(self, **options):
        return finish_job(self.client, self.client.submit_job(4, allow_empty_sites=True, **options))

    def assign_labels(self):
        return finish_job(self.client, self.client.assign_labels(self.run_job()))

    def export_labels(self, job_id, name="labels/{site}.parquet", **options):
        return finish_operation(self.client, self.client.export_labels(job_id, f"{self.prefix_uri}/{name}", **options))


@pytest.fixture
def store(s3_cluster, s3_server, s3_proxy, prefix_uri):
    return Store(s3_cluster, s3_server, s3_proxy, prefix_uri)


def test_a_copy_of_a_registered_object_outlives_it(s3_server, s3_proxy, prefix_uri):
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2, input_roots=[prefix_uri]) as cluster:
        store = Store(cluster, s3_server, s3_proxy, prefix_uri)
        uris = store.write_day(1)
        store.ingest_everywhere()
        digest = store.client.fetch_report(store.run_job())["digest"]
        store.client.set_copies(2)
        wait_until(lambda: store.client.get_copies()["missing_copy_count"] == 0)
        for uri in uris:
            s3_server.write_table(uri, make_shoppers(range(5)))
        assert store.client.fetch_report(store.run_job())["digest"] == digest


def has_failed_check_everywhere(store):
    """Whether each site's log reports that a scan could not reach its registered objects."""
    logs = [path.read_text(errors="replace") for path in store.config_path.parent.rglob("log.jsonl")]
    return sum("cannot verify the registered objects" in log for log in logs) == len(store.sites)


def test_an_object_store_outage_does_not_stop_copies_of_local_rows(s3_server, s3_proxy, prefix_uri):
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2, input_roots=[prefix_uri]) as cluster:
        store = Store(cluster, s3_server, s3_proxy, prefix_uri)
        store.write_day(1)
        store.ingest_everywhere()
        for dataset in ("default", "local"):
            store.client.set_copies(2, dataset=dataset)
        wait_until(lambda: store.client.get_copies()["missing_copy_count"] == 0)
        s3_proxy.choose_fault = lambda request: "throttle"
        wait_until(lambda: has_failed_check_everywhere(store))
        rows = make_embeddings(range(100))
        coreset.ingest_rows(rows, site=store.sites[0], dataset="local", config_path=store.config_path)
        wait_until(lambda: store.client.get_copies(dataset="local")["missing_copy_count"] == 0)
        assert sorted(store.client.list_partitions("local")[0]["partitions"][0]["holders"]) == sorted(store.sites)


def test_throttling_does_not_replace_a_registered_object_by_a_stored_copy(s3_server, s3_proxy, prefix_uri):
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2, input_roots=[prefix_uri]) as cluster:
        store = Store(cluster, s3_server, s3_proxy, prefix_uri)
        store.write_day(1)
        store.ingest_everywhere()
        store.client.set_copies(2)
        wait_until(lambda: store.client.get_copies()["missing_copy_count"] == 0)

        def list_own_row_files():
            paths = store.config_path.parent.rglob("*.rows")
            return [path for path in paths if not path.parent.parent.name.startswith("replica-")]

        s3_proxy.choose_fault = lambda request: "throttle"
        wait_until(lambda: has_failed_check_everywhere(store) or list_own_row_files())
        s3_proxy.choose_fault = lambda request: None
        wait_until(lambda: store.client.get_copies()["missing_copy_count"] == 0)
        assert not list_own_row_files()


def test_nights_read_each_object_once_and_export_to_the_store(store, tmp_path):
    store.write_day(1)
    assert store.ingest_everywhere()["added_row_count"] == 400
    store.proxy.take_reads()
    new_uris = store.write_day(2)
    assert store.ingest_everywhere()["added_row_count"] == 400
    assert sorted(read.uri for read in store.proxy.take_reads()) == sorted(new_uris)
    first, second = store.sites
    assert read_labeled_ids(store.client, tmp_path / "labels") == {
        (first, "1"): list(range(400, 600)),
        (second, "1"): list(range(600, 800)),
        (first, "2"): list(range(800, 1000)),
        (second, "2"): list(range(1000, 1200)),
    }
    assert store.export_labels(store.assign_labels())["label_count"] == 800
    labels = store.server.read_table(f"{store.prefix_uri}/labels/{first}.parquet")
    assert labels["id"].to_pylist() == [*range(400, 600), *range(800, 1000)]


@pytest.mark.parametrize("register", [False, True])
def test_every_format_gives_the_rows_of_a_local_file(store, tmp_path, register):
    rows = make_embeddings(range(300))
    table = pa.table({f"f{index}": column for index, column in enumerate(rows.T)})
    pq.write_table(table, tmp_path / "rows.parquet", row_group_size=70)
    with pa.ipc.new_file(tmp_path / "rows.arrow", table.schema) as writer:
        writer.write_table(table)
    np.save(tmp_path / "rows.npy", rows)
    np.save(tmp_path / "rows.fortran.npy", np.asfortranarray(rows))
    np.hstack([np.full((300, 1), 4, np.int32).view(np.float32), rows]).tofile(tmp_path / "rows.fvecs")
    text = io.BytesIO()
    np.savetxt(text, rows.astype(np.float64), delimiter=",", header="f0,f1,f2,f3", comments="")
    (tmp_path / "rows.csv.gz").write_bytes(gzip.compress(text.getvalue()))
    centers = []
    for path in sorted(tmp_path.glob("rows.*")):
        uri = f"{store.data_uri}/a b+c%20/{path.name}"
        store.server.write_bytes(uri, path.read_bytes())
        store.ingest_rows(path, dataset=f"local-{path.name}", partition="p")
        store.ingest_rows(uri, dataset=path.name, partition="p", register=register)
        digests = list_partition_digests(store.client, path.name)
        assert digests == list_partition_digests(store.client, f"local-{path.name}")
        if not register:
            store.server.file_system.delete_file(uri.removeprefix("s3://"))
        centers.append(store.client.fetch_centers(store.run_job(dataset=path.name)))
    assert len(centers) == 6
    np.testing.assert_allclose(centers, [centers[0]] * 6, atol=1e-4)


def test_the_estimator_reads_a_prefix(s3_server, s3_proxy, prefix_uri):
    s3_server.write_table(f"{prefix_uri}/part-0.parquet", make_shoppers(range(200)))
    model = coreset.CoresetKMeans(n_clusters=4, thread_count=2).fit(f"{prefix_uri}/", id_column="shopper")
    assert model.cluster_sizes_.tolist() == [50] * 4
    np.testing.assert_array_equal(model.predict(prefix_uri, id_column="shopper"), model.labels_)


def test_a_changed_or_missing_object_is_refused_by_name(store):
    uri = store.write_day(1)[0]
    store.server.write_table(uri, make_shoppers(range(400, 600)), compression="none")
    value = make_embeddings([401])[0, 2].tobytes()
    store.ingest_everywhere()
    original = store.server.read_bytes(uri)
    assert value in original
    for contents, cause in [
        (original.replace(value, np.float32(0.25).tobytes()), "checksum"),
        (original + b"x", "size"),
    ]:
        store.server.write_bytes(uri, contents)
        with pytest.raises(coreset.DataLossError, match=f"{uri} has changed.*{cause}"):
            store.run_job()
    store.server.file_system.delete_file(uri.removeprefix("s3://"))
    with pytest.raises(coreset.DataLossError, match=f"{uri} is missing"):
        store.run_job()
    with pytest.raises(coreset.InvalidArgumentError, match=f"{uri}: no object"):
        store.ingest_rows(uri, register=True)
    store.server.write_bytes(uri, original)
    store.run_job()


def test_an_object_that_changes_during_its_ingest_is_refused(store):
    uri = store.write_day(1)[0]

    def replace_object(request):
        if request.is_read():
            store.server.write_table(uri, make_shoppers(range(400, 600)), row_group_size=10)

    store.proxy.choose_fault = replace_object
    with pytest.raises(coreset.InvalidArgumentError, match=uri):
        store.ingest_rows(uri, register=True, id_column="shopper")
    assert store.client.list_datasets() == [] or list_partition_digests(store.client) == {}


@pytest.mark.parametrize("layout", ["list", "columns"])
def test_reads_are_few_and_concurrent_and_skip_other_columns(store, layout):
    rows = np.random.default_rng(0).normal(size=(120_000, 64)).astype(np.float32)
    if layout == "list":
        columns = {"embedding": pa.FixedSizeListArray.from_arrays(rows.ravel(), 64)}
    else:
        columns = {f"f{index}": column for index, column in enumerate(rows.T)}
    photos = pa.FixedSizeBinaryArray.from_buffers(pa.binary(128), len(rows), [None, pa.py_buffer(rows.tobytes())])
    uri = f"{store.data_uri}/rows.parquet"
    store.server.write_table(uri, pa.table(columns | {"photo": photos}), row_group_size=10_000, use_dictionary=False)
    store.proxy.latency_seconds = 0.1
    for read_rows in (lambda: store.ingest_rows(uri, register=True, ignore_columns=["photo"]), store.run_job):
        read_rows()
        assert store.proxy.max_active_count >= 2
        reads = store.proxy.take_reads()
        assert 1 <= len(reads) <= 15
        assert sum(read.response_size_bytes for read in reads) <= 1.1 * rows.nbytes


def test_small_objects_are_opened_concurrently_and_keep_their_order(store, tmp_path):
    for index in range(24):
        shoppers = make_shoppers(range(1000 + 10 * index, 1010 + 10 * index))
        store.server.write_table(f"{store.data_uri}/part-{index}.parquet", shoppers, compression="none")
    store.proxy.latency_seconds = 0.02
    store.ingest_rows(store.data_uri, register=True, id_column="shopper")
    assert len(store.proxy.take_reads()) <= 2 * 24
    # A job on the objects would leave them in the site's cache.
    store.ingest_rows(make_shoppers(range(100)), id_column="shopper", dataset="other")
    job_id = store.run_job(dataset="other")
    store.proxy.latency_seconds = 0.2
    labels_id = finish_job(store.client, store.client.assign_labels(job_id, dataset="default"))
    assert store.proxy.max_active_count >= 2
    coreset.export_labels(labels_id, tmp_path / "a.parquet", site=store.sites[0], config_path=store.config_path)
    assert pq.read_table(tmp_path / "a.parquet")["id"].to_pylist() == list(range(1000, 1240))


def test_throttling_timeouts_and_truncated_responses_lose_no_row(store, tmp_path):
    store.write_day(1)
    counter = itertools.count()
    read_counter = itertools.count()

    def choose_fault(request):
        if next(counter) % 2 == 0:
            return "throttle"
        faults = {0: "stall", 1: "truncate", 4: "truncate", 5: "stall"}
        return faults.get(next(read_counter)) if request.is_read() else None

    store.proxy.choose_fault = choose_fault
    assert store.ingest_everywhere()["added_row_count"] == 400
    assert sorted(itertools.chain(*read_labeled_ids(store.client, tmp_path / "labels").values())) == list(
        range(400, 800)
    )
    assert store.export_labels(store.assign_labels())["label_count"] == 400
    assert next(read_counter) > 6


def test_a_job_outlasts_an_outage_that_exhausts_the_retries(store):
    uri = store.write_day(1)[0]
    store.ingest_everywhere(register=False)
    expected_centers = store.client.fetch_centers(store.run_job(seed=1))
    store.ingest_everywhere(dataset="other")
    counter = itertools.count()
    store.proxy.choose_fault = lambda request: (
        request.uri == uri and request.is_read() and next(counter) < 9 and "throttle"
    )
    np.testing.assert_array_equal(store.client.fetch_centers(store.run_job(seed=1, dataset="other")), expected_centers)
    assert next(counter) > 9


def test_a_listing_of_several_pages_is_complete_or_refused(store):
    directory = f"{store.data_uri}/dt=1"
    # A page has 1,000 keys, and these precede the data.
    for index in range(1001):
        store.server.write_bytes(f"{directory}/b{index}.crc", b"")
    store.server.write_table(f"{directory}/a.parquet", make_shoppers(range(10)))
    store.server.write_table(f"{directory}/c.parquet", make_shoppers(range(10, 30)))
    store.proxy.choose_fault = lambda request: "continuation-token" in request.query and "throttle"
    with pytest.raises(coreset.UnavailableError, match=f"cannot list {directory}.*SLOW_DOWN"):
        store.ingest_rows(directory, id_column="shopper")
    store.proxy.choose_fault = lambda request: None
    assert store.ingest_rows(directory + "/", id_column="shopper")["added_row_count"] == 30


def test_the_rules_of_directories_apply_to_prefixes(store):
    cases = {
        "_delta_log/0.json": (coreset.InvalidArgumentError, "Delta Lake"),
        "_temporary/0/part-1.parquet": (coreset.UnavailableError, "unfinished write"),
        "dt=1/_started_7": (coreset.UnavailableError, "_committed_7"),
        "dt=1/rows.xlsx": (coreset.InvalidArgumentError, "extension"),
        "dt=1/copy.parquet": (coreset.InvalidArgumentError, "same bytes"),
    }
    for index, (name, (error_class, message)) in enumerate(cases.items()):
        root = f"{store.data_uri}/{index}"
        store.server.write_table(f"{root}/dt=1/part-0.parquet", make_shoppers(range(10)))
        store.server.write_table(f"{root}/{name}", make_shoppers(range(10)))
        with pytest.raises(error_class, match=message):
            store.ingest_rows(f"{root}/dt=1", id_column="shopper")
    with pytest.raises(coreset.InvalidArgumentError, match="dt=9: no object"):
        store.ingest_rows(f"{store.data_uri}/dt=9")
    with pytest.raises(coreset.InvalidArgumentError, match='scheme="gs"'):
        store.ingest_rows("gs://bucket/rows.parquet")


def test_roots_confine_uris(store):
    store.write_day(1)
    store.ingest_everywhere()
    job_id = store.assign_labels()
    store.proxy.requests.clear()
    cases = {
        "s3://archive2/{{site}}.parquet": coreset.PermissionDeniedError,
        "{prefix}2/{root}/{{site}}.parquet": coreset.PermissionDeniedError,
        "{prefix}/{root}2/{{site}}.parquet": coreset.PermissionDeniedError,
        "{prefix}/{{site}}.parquet": coreset.PermissionDeniedError,
        "{prefix}/{root}/../{{site}}.parquet": coreset.InvalidArgumentError,
        "{prefix}/{root}//{{site}}.parquet": coreset.InvalidArgumentError,
    }
    for pattern, error_class in cases.items():
        with pytest.raises(error_class):
            store.ingest_everywhere(pattern.format(prefix=store.prefix_uri, root="data"))
        with pytest.raises(error_class):
            finish_operation(
                store.client, store.client.export_labels(job_id, pattern.format(prefix=store.prefix_uri, root="labels"))
            )
    assert store.proxy.requests == []


def test_an_export_does_not_replace_a_registered_object(store):
    uri = store.write_day(1)[0]
    store.ingest_everywhere()
    with pytest.raises(coreset.InvalidArgumentError, match="it is an input file"):
        coreset.export_labels(store.assign_labels(), uri, site=store.sites[0], config_path=store.config_path)


@pytest.mark.parametrize(
    "is_overtaken",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow has no conditional write to S3"),
        ),
    ],
)
def test_an_export_does_not_replace_the_object_of_a_later_one(store, is_overtaken):
    store.write_day(1)
    store.ingest_everywhere()
    job_id, uri = store.assign_labels(), f"{store.prefix_uri}/labels/{store.sites[0]}.parquet"
    store.export_labels(job_id, sites=store.sites[:1])
    labels = store.server.read_table(uri)
    watermark = (
        pq.read_metadata(pa.BufferReader(store.server.read_bytes(uri))).metadata[b"coreset.export_order"].split()[1:]
    )
    later_labels = labels.slice(0, 1).replace_schema_metadata(
        {"coreset.export_order": b" ".join([b"1000000", *watermark])}
    )

    def write_before_completion(request):
        if request.method == "POST" and "uploadId" in request.query:
            store.server.write_table(uri, later_labels)

    if is_overtaken:
        store.proxy.choose_fault = write_before_completion
    else:
        store.server.write_table(uri, later_labels)
    store.export_labels(job_id, sites=store.sites[:1])
    assert store.server.read_table(uri).num_rows == 1


def test_credentials_and_the_endpoint_stay_at_the_site(store):
    store.write_day(1)
    store.ingest_everywhere()
    messages = []
    host = store.prefix_uri.removeprefix("s3://")
    for uri in (f"s3://{ACCESS_KEY}:{SECRET_KEY}@{host}/data", f"s3://{host}/data?secret_key={SECRET_KEY}"):
        with pytest.raises(coreset.InvalidArgumentError, match="AWS environment variables") as failure:
            store.ingest_everywhere(uri)
        messages.append(str(failure.value))
    store.proxy.choose_fault = lambda request: request.is_read() and "deny"
    with pytest.raises(coreset.PermissionDeniedError, match=r"part-0.parquet.*ACCESS_DENIED") as failure:
        store.ingest_everywhere(dataset="other")
    with pytest.raises(coreset.CoresetError, match=r"part-0.parquet.*ACCESS_DENIED"):
        store.run_job(seed=1, site_timeout_seconds=1)
    store.proxy.choose_fault = lambda request: None
    messages.append(json.dumps(store.client.fetch_report(store.run_job())))
    messages += [str(failure.value), json.dumps([store.client.list_operations(), store.client.list_jobs()])]
    files = [path.read_bytes() for path in store.config_path.parent.rglob("*") if path.is_file()]
    for secret in (ACCESS_KEY, SECRET_KEY, store.proxy.endpoint.removeprefix("http://")):
        assert not any(secret.encode() in contents for contents in [*files, *map(str.encode, messages)])


def test_a_failed_upload_leaves_the_earlier_object(store, tmp_path):
    # Long IDs make the labels an upload of several parts.
    ids = [np.random.default_rng(index).bytes(4000).hex() for index in range(3000)]
    store.ingest_rows(make_shoppers(range(3000)).set_column(0, "shopper", [ids]), id_column="shopper")
    job_id = store.assign_labels()
    uri = f"{store.prefix_uri}/labels/a.parquet"
    store.server.write_bytes(uri, b"earlier")
    # The second part fails, and so does the abort.
    store.proxy.choose_fault = lambda request: (
        ("partNumber=2" in request.query or request.method == "DELETE") and "deny"
    )
    with pytest.raises(coreset.PermissionDeniedError, match=f"cannot write {uri}"):
        coreset.export_labels(job_id, uri, site=store.sites[0], config_path=store.config_path)
    assert store.server.read_bytes(uri) == b"earlier"
    assert collections.Counter(request.method for request in store.proxy.requests)["POST"] == 1
    store.proxy.choose_fault = lambda request: None
    coreset.export_labels(job_id, uri, site=store.sites[0], config_path=store.config_path)
    assert store.server.read_table(uri)["id"].to_pylist() == ids
    assert store.server.list_objects(store.prefix_uri) == [uri]


def test_https_trusts_only_the_configured_certificates(store, tmp_path, monkeypatch):
    uri = store.write_day(1)[0]
    certificate, key = tmp_path / "server.crt", tmp_path / "server.key"
    arguments = [
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        "/CN=s3",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
    ]
    subprocess.run(["openssl", *arguments, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with S3Proxy(store.server, context) as proxy:
        for name, value in make_aws_environment(proxy.endpoint).items():
            monkeypatch.setenv(name, value)
        with pytest.raises(coreset.UnavailableError, match="curlCode: 60"):
            store.ingest_rows(uri, id_column="shopper")
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        assert store.ingest_rows(uri, id_column="shopper")["added_row_count"] == 200
