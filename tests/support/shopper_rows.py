"""Tables whose values follow from their IDs, so that a test can tell which rows a job has read."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq


def make_embeddings(ids, dimension=4):
    """Row i lies near the corner i % 4."""
    ids = np.asarray(ids)
    noise = np.sin(ids[:, None] * np.arange(1.0, dimension + 1) + np.arange(dimension))
    return (100 * np.eye(4, dimension)[ids % 4] + noise).astype(np.float32)


def make_shoppers(ids, dimension=4, **constants):
    values = make_embeddings(ids, dimension)
    embeddings = pa.FixedSizeListArray.from_arrays(values.ravel(), dimension).cast(pa.list_(pa.float32()))
    columns = {name: [value] * len(values) for name, value in constants.items()}
    return pa.table({"shopper": pa.array(ids, pa.int64()), "embedding": embeddings, **columns})


def finish_operation(client, operation):
    return client.wait_for_operation(operation["operation_id"], timeout_seconds=300)


def finish_job(client, job):
    return client.wait_for_job(job["job_id"], timeout_seconds=300)["job_id"]


def list_partition_digests(client, dataset="default"):
    return {
        (site["site"], partition["name"]): partition["digest"]
        for site in client.list_partitions(dataset)
        for partition in site["partitions"]
    }


def read_labeled_ids(client, directory):
    """Labels the default dataset, checks each row's distance, and returns the IDs by site and partition."""
    job_id = finish_job(client, client.submit_job(4, allow_empty_sites=True))
    labels_id = finish_job(client, client.assign_labels(job_id))
    finish_operation(client, client.export_labels(labels_id, f"{directory}/{labels_id}/{{site}}.parquet"))
    labels = pq.read_table(f"{directory}/{labels_id}").to_pydict()
    centers = client.fetch_centers(job_id)
    distances = np.linalg.norm(make_embeddings(labels["id"], centers.shape[1]) - centers[labels["label"]], axis=1)
    np.testing.assert_allclose(labels["distance"], distances, atol=1e-3)
    ids = {}
    for site, partition, row_id in zip(labels["site"], labels["partition"], labels["id"], strict=True):
        ids.setdefault((site, partition), []).append(row_id)
    return {key: sorted(values) for key, values in ids.items()}
