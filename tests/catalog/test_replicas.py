"""Every holder of a site follows the same catalog, and serves exactly the partitions that a job has selected."""

import pyarrow.parquet as pq
import pytest
from fleet import make_rows
from replicated_site import A, B, C, each_holder, make_table
from restorable_deployment import RestorableDeployment

import coreset
from polling import wait_until


def test_append_at_a_holder_that_is_behind_replaces_no_append(site):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([A], 20)
    with site.expect_conflict(r"lacks the current partition=\+00000002"):
        site.ingest_rows([B], 3)
    site.ingest_rows([B], 20)
    site.ingest_rows([B], 3)
    site.assert_contents({"+00000001": 100, "+00000002": 20, "+00000003": 3})


def test_holder_that_lacks_a_late_batch_refuses_an_append_that_may_repeat_it(site):
    batch = make_table(30, "xyz", 0)
    site.ingest_rows([A, B], make_table(100, "xyz", 1000), partition="1", id_column="id")
    options = {"partition": "1", "append": True, "id_column": "id"}
    site.ingest_rows([A], batch.slice(0, 20), **options)
    with site.expect_conflict(r"lacks the current partition=\+1\+00000001"):
        site.ingest_rows([B], batch, **options)
    site.ingest_rows([B], batch.slice(0, 20), **options)
    site.ingest_rows([B, A], batch.slice(20), **options)
    assert site.list_partitions() == {"1": (100, [A, B]), "+1+00000001": (20, [A, B]), "+1+00000002": (10, [A, B])}


def test_appends_can_be_copied_in_any_sequence(site):
    for row_count in (100, 20, 3):
        site.ingest_rows([A], row_count)
    expected_digest = site.run_job()["digest"]
    for row_count in (3, 100, 20, 3):
        site.ingest_rows([B], row_count)
    site.fleet.set_node_state(A, "cut")
    assert site.run_job()["digest"] == expected_digest


@pytest.mark.parametrize("copy_keys", [(None, "again"), ("again", None)], ids=["keyless first", "keyed first"])
def test_copy_takes_the_name_of_the_append_with_its_key(site, copy_keys):
    for key in (None, "again"):
        site.ingest_rows([A], 100, key=key)
    for _ in range(2):
        for key in copy_keys:
            site.ingest_rows([B], 100, key=key)
        assert site.list_partitions() == {"+00000001": (100, [A, B]), "+00000002": (100, [A, B])}


def test_append_of_rows_that_another_holder_replaced_is_not_a_duplicate(site):
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([B], 20, partition="1")
    with site.expect_conflict("lacks the current partition=1"):
        site.ingest_rows([A], 100)
    site.ingest_rows([A], 20, partition="1")
    site.ingest_rows([A], 100)
    site.assert_contents({"1": 20, "+00000001": 100})


def test_holder_without_the_rows_does_not_replace_them_by_accident(site, tmp_path):
    site.ingest_rows([A], {"1": 100})
    with site.expect_conflict("another directory"):
        site.ingest_rows([B], site.write_days({"1": 20}).rename(tmp_path / "other"))
    for options in ({"partition": "1"}, {"replace": True}):
        with pytest.raises(coreset.InvalidArgumentError, match=r"allow.empty"):
            site.ingest_rows([B], 0, **options)
    site.assert_contents({"1": 100})


def test_replica_that_followed_a_drop_is_no_holder_of_the_next_ingest(site):
    site.ingest_rows([A, B], 20, partition="1")
    site.drop_partition(A, "1")
    site.wait_for_erasure(20)
    site.ingest_rows([A], 20, partition="1", key="again")
    assert site.list_partitions() == {"1": (20, [A])}


def test_replica_takes_commands_after_the_sites_own_node_was_removed(site):
    site.ingest_rows([A, B], 100, partition="1")
    with site.fleet.stop_nodes(next_sites=(B, C)):
        pass
    site.ingest_rows([B], 20, partition="2")
    site.drop_partition(B, "1", purge=True)
    site.assert_contents({"2": 20})
    with pytest.raises(coreset.InvalidArgumentError, match="site=east/z is not in"):
        site.fleet.ingest_rows(B, make_rows(3), replica_of="east/z")


def test_replica_serves_a_site_only_with_the_current_contents(site):
    site.ingest_rows([A, B], 100, partition="day")
    expected_digest = site.run_job()["digest"]
    with pytest.raises(coreset.InvalidArgumentError, match="region"):
        site.ingest_rows([C], 100, partition="day")
    assert site.list_partitions() == {"day": (100, [A, B])}

    with site.fleet.stop_nodes(next_sites=(B, C)):
        pass
    report = site.run_job()
    assert (report["digest"], report["serving_holders"]) == (expected_digest, [{"site": A, "holders": [B]}])

    with site.fleet.stop_nodes():
        pass
    site.ingest_rows([A], 50, partition="day")
    site.fleet.set_node_state(A, "cut")
    site.fleet.expect_refusal(A, allow_empty_sites=True)


def get_job_column_names(site):
    return "".join(site.run_job()["feature_names"])


@each_holder
def test_copy_without_column_names_keeps_the_sites_names(site, holder):
    site.ingest_rows([A], make_table(100, "xyz"), partition="1")
    site.ingest_rows([holder], 100, partition="1")
    assert get_job_column_names(site) == "xyz"
    with pytest.raises(coreset.ConflictError, match="feature columns differ"):
        site.fleet.ingest_rows(C, make_table(20, "yxz"), partition="1")
    with pytest.raises(coreset.InvalidArgumentError, match="feature column"):
        site.ingest_rows([holder], make_table(20, "yxz"), partition="2")
    site.ingest_rows([holder], make_table(100, "yxz"), partition="1")
    assert get_job_column_names(site) == "yxz"


def test_copy_does_not_restore_the_earlier_column_names_after_a_lost_disk(site):
    for column_names in ("yxz", "xzy"):
        site.ingest_rows([A, B], make_table(100, column_names), partition="1")
    site.fleet.replace_disk(A)
    with site.expect_conflict("column names that have since been replaced"):
        site.ingest_rows([A], make_table(100, "yxz"), partition="1")
    site.ingest_rows([A], make_table(100, "xzy"), partition="1")
    assert get_job_column_names(site) == "xzy"
    site.ingest_rows([A], make_table(100, "xyz"), partition="1")
    site.fleet.set_node_state(A, "cut")
    assert get_job_column_names(site) == "xyz"


def test_stale_replica_does_not_restore_the_earlier_column_names(site):
    for name, row_count in (("1", 20), ("2", 30)):
        site.ingest_rows([A, B], make_table(row_count, "yxz"), partition=name)
    site.ingest_rows([A], make_table(20, "xyz"), partition="1", replace=True)
    site.collect_garbage(B)
    assert get_job_column_names(site) == "xyz"
    with pytest.raises(coreset.InvalidArgumentError, match="feature column"):
        site.ingest_rows([B], make_table(40, "yxz"), partition="3")
    site.ingest_rows([B], make_table(20, "xyz"), partition="1")
    site.ingest_rows([B], make_table(40, "xyz"), partition="3")
    site.assert_contents({"1": 20, "3": 40})


def test_stale_replica_drops_a_partition_after_every_site_has_changed_its_schema(site):
    site.ingest_rows([A, B], make_table(100, "xyz", 0), partition="1", id_column="id")
    site.ingest_rows([A], make_table(20, "uvw", 0), partition="1", replace=True, id_column="id")
    site.ingest_rows([A], make_table(3, "uvw", 0), partition="2", id_column="id")
    site.fleet.ingest_rows(B, make_table(7, "uvw", 0), id_column="id")
    site.drop_partition(B, "2")
    assert site.count_job_rows() == 27


@pytest.mark.parametrize("name_size", [10, 100])
@pytest.mark.parametrize("first_index", [0, 1])
def test_holder_that_missed_many_drops_serves_a_job_pinned_between_them(site, name_size, first_index):
    names = [str(day) * name_size for day in range(8)]
    site.ingest_rows([A, B], {name: 10 + day for day, name in enumerate(names)})
    site.fleet.set_node_state(B, "cut")
    site.drop_partition(A, names[first_index : first_index + 6])
    report = site.run_job()
    site.drop_partition(A, names[first_index + 6])
    site.collect_garbage(B)
    assert len(list(site.fleet.get_disk(B).rglob("*.rows"))) == 2
    site.fleet.set_node_state(B, "up")
    site.fleet.set_node_state(A, "cut")
    site.rerun_job(report)


@pytest.mark.parametrize("has_drop", [False, True])
@pytest.mark.parametrize("later_days", [(), (3,), (1, 3, 5)], ids=str)
def test_late_replica_serves_only_the_selected_partitions_to_a_rerun_and_an_assign_job(site, later_days, has_drop):
    site.ingest_rows([A], {"2": 20, "4": 40})
    report = site.run_job()
    for day in later_days:
        site.ingest_rows([A], 10 * day, partition=str(day))
    for day in (*later_days, 2, 4):
        site.ingest_rows([B], 10 * day, partition=str(day))
    if has_drop:
        site.drop_partition(A, "2")
    site.collect_garbage(B)
    site.fleet.set_node_state(A, "cut")
    assert site.fleet.finish_job(site.fleet.client.assign_labels(report["job_id"]))["point_count"] == 60
    site.rerun_job(report)


@pytest.mark.parametrize("later_days", [(), (1, 3, 5)], ids=str)
def test_blocked_job_continues_with_only_its_partitions_at_a_late_replica(site, later_days):
    site.ingest_rows([A], {"2": 20, "4": 40})
    expected_digest = site.run_job()["digest"]
    site.fleet.set_node_state(A, "cut")
    job = site.fleet.client.submit_job(2, allow_empty_sites=True, site_timeout_seconds=60)
    wait_until(lambda: site.fleet.client.get_job(job["job_id"])["blocking_nodes"])
    for day in (*later_days, 2, 4):
        site.ingest_rows([B], 10 * day, partition=str(day))
    assert site.fleet.finish_job(job)["digest"] == expected_digest


def test_job_continues_at_a_late_replica_if_the_first_holder_lacks_a_file(site):
    fleet = site.fleet
    fleet.ingest_everywhere(30, partition="1")
    expected_digest = fleet.run_job()["digest"]
    fleet.set_node_state(C, "cut")
    job = fleet.client.submit_job(2, site_timeout_seconds=60)
    wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])
    site.ingest_rows([B], 30, partition="1")
    (row_path,) = fleet.get_disk(A).rglob("*.rows")
    row_path.unlink()
    fleet.set_node_state(C, "up")
    assert fleet.finish_job(job)["digest"] == expected_digest


def test_export_at_a_replica_names_the_missing_partition_and_succeeds_once_it_is_copied(site, tmp_path):
    site.ingest_rows([A, B], 10, partition="first")
    site.ingest_rows([A], 20, partition="second")
    job_id = site.fleet.finish_job(site.fleet.client.assign_labels(site.run_job()["job_id"]))["job_id"]
    options = {"config_path": site.fleet.config_path, **site.get_options(B)}
    with pytest.raises(coreset.CoresetError, match=r"lacks the partitions") as refusal:
        coreset.export_labels(job_id, tmp_path / "labels.parquet", **options)
    assert not isinstance(refusal.value, coreset.DataLossError)
    assert "site-accept" not in str(refusal.value)
    site.ingest_rows([B], 20, partition="second")
    coreset.export_labels(job_id, tmp_path / "labels.parquet", **options)
    assert pq.read_metadata(tmp_path / "labels.parquet").num_rows == 30


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("retention_days", [0, 30])
def test_rerun_on_replaced_rows_names_its_cause_and_reports_no_lost_disk(tmp_path, retention_days, has_moved):
    with RestorableDeployment(tmp_path) as deployment:

        def configure_sites(names):
            deployment.write_config(names)
            with deployment.config_path.open("a") as config:
                config.write(f"\n[limits]\nretention_days = {retention_days}\n")
            deployment.restart_nodes(*names, "relay", "main")

        configure_sites("ab")
        deployment.ingest_with_token("a", 100, partition="day")
        job_id = deployment.run_job(allow_empty_sites=True, site_timeout_seconds=5)["job_id"]
        deployment.ingest_with_token("a", 200, partition="day")
        deployment.ingest_with_token("b", 200, partition="day", replica_of="a")
        if not retention_days:
            # The leader releases an expired pin in the background, and the holder then deletes the replaced object.
            wait_until(lambda: len(list(deployment.get_disk("a").rglob("*.header"))) == 1)
        if has_moved:
            deployment.stop_node("a")
            configure_sites("b")
        client = deployment.create_client()
        if retention_days and not has_moved:
            assert client.wait_for_job(client.rerun_job(job_id)["job_id"])["rerun"]["is_identical"]
            return
        # A job waits for retained rows, since their holder may return to the configuration.
        expected_error = coreset.DeadlineExceededError if retention_days else coreset.NotFoundError
        with pytest.raises(expected_error, match="holder" if retention_days else "no longer stored") as refusal:
            client.wait_for_job(client.rerun_job(job_id)["job_id"])
        assert "site-accept" not in str(refusal.value)
        assert "lost" not in str(refusal.value)
