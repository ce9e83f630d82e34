"""No retry or delayed request of dataset delete, dataset set or site-retire undoes a later command."""

from contextlib import suppress

import pytest
from fleet import Fleet, make_rows

import coreset
from harness.product import CommandError

A = Fleet.A
each_removal = pytest.mark.parametrize("removal", ["delete", "retire", "purge"])


def remove_rows(client, removal, **options):
    if removal == "delete":
        return client.delete_dataset("default", delete_jobs=True, **options)
    return client.retire_site(A, purge=removal == "purge", **options)


def ingest_again(fleet, partition="2"):
    with suppress(coreset.NotFoundError):  # A deletion retires no site.
        fleet.client.return_site(A)
    fleet.ingest_rows(A, make_rows(20, int(partition)), partition=partition)


def intercept_command(monkeypatch, client, send_command):
    """Passes the next command to `send_command`, as a function that sends its request once."""
    send_request = client._request_json

    def intercept_request(method, *arguments):
        if method == "GET":
            return send_request(method, *arguments)
        monkeypatch.setattr(client, "_request_json", send_request)
        return send_command(lambda: send_request(method, *arguments))

    monkeypatch.setattr(client, "_request_json", intercept_request)


@each_removal
def test_retry_after_a_lost_reply_succeeds_and_keeps_a_later_ingest(fleet, monkeypatch, removal):
    fleet.ingest_everywhere(10, partition="1")
    job_id = fleet.run_job()["job_id"]

    def send_twice(send_request):
        send_request()
        ingest_again(fleet)
        return send_request()

    intercept_command(monkeypatch, fleet.client, send_twice)
    reply = remove_rows(fleet.client, removal)
    assert fleet.list_partition_names()[0] == ["2"]
    assert removal != "delete" or reply["deleted_job_ids"] == [job_id]


@each_removal
def test_delayed_request_is_refused_after_a_later_ingest(fleet, monkeypatch, removal):
    fleet.ingest_rows(A, make_rows(10), partition="1")

    def send_late(send_request):
        ingest_again(fleet)
        return send_request()

    intercept_command(monkeypatch, fleet.client, send_late)
    with pytest.raises(coreset.ConflictError, match="while this one ran"):
        remove_rows(fleet.client, removal)
    assert fleet.list_partition_names()[0] == ["1", "2"]


@pytest.mark.parametrize("words", [("dataset", "delete"), ("site-retire", "--site", A)], ids=["delete", "retire"])
def test_repetition_after_a_later_ingest_needs_a_new_key(fleet, words):
    fleet.ingest_rows(A, make_rows(10), partition="1")
    for partition, key in (("2", None), ("3", "second")):
        for _ in range(2):
            fleet.run_command(*words, dataset="default", key=key)
        ingest_again(fleet, partition)
        with pytest.raises(CommandError, match="new --key") as refusal:
            fleet.run_command(*words, dataset="default", key=key)
        assert refusal.value.exit_status == 8
        assert fleet.list_partition_names()[0] == [partition]


@pytest.mark.parametrize("key", [None, "first"])
@pytest.mark.parametrize("is_old_dataset_deleted", [False, True])
def test_repeated_retirement_keeps_a_dataset_that_is_newer_than_the_first_attempt(fleet, key, is_old_dataset_deleted):
    fleet.ingest_rows(A, make_rows(10), partition="1")
    fleet.client.retire_site(A, purge=True, key=key)
    fleet.client.return_site(A)
    if is_old_dataset_deleted:
        fleet.client.delete_dataset("default")
    fleet.ingest_rows(A, make_rows(20), partition="2", dataset="new")
    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.client.retire_site(A, purge=True, key=key)
    assert fleet.client.list_partitions("new", site=A)[0]["row_count"] == 20
    fleet.client.retire_site(A, purge=True, key="second")
    assert A not in [entry["site"] for entry in fleet.client.list_partitions("new")]


def test_retirement_from_one_dataset_is_no_attempt_for_the_others(fleet):
    for dataset in ("first", "second"):
        fleet.ingest_rows(A, make_rows(10), dataset=dataset)
    fleet.client.retire_site(A, dataset="first")
    fleet.ingest_rows(A, make_rows(10), dataset="third")
    fleet.client.retire_site(A, dataset="third")
    fleet.client.retire_site(A)
    assert A not in [entry["site"] for entry in fleet.client.list_partitions("second")]


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("command", ["set", "return"])
def test_late_request_undoes_no_later_setting_or_retirement(fleet, monkeypatch, command, is_committed):
    client = fleet.client
    fleet.ingest_everywhere(10)
    client.retire_site(A)

    def send_late(send_request):
        if is_committed:
            send_request()
        client.set_copies(1)
        client.retire_site(A)
        if is_committed:
            return send_request()
        with pytest.raises(coreset.ConflictError, match="while this one ran"):
            send_request()
        return None

    intercept_command(monkeypatch, client, send_late)
    if command == "set":
        client.set_copies(0)
    else:
        client.return_site(A)
    assert client.get_copies()["copy_count"] == 1
    assert A not in [entry["site"] for entry in client.list_partitions()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the retry equals a deliberate second retirement")
def test_repeated_retirement_without_a_key_keeps_a_later_return(fleet):
    fleet.ingest_everywhere(10)
    fleet.client.retire_site(A)
    fleet.client.return_site(A)
    with suppress(coreset.ConflictError):
        fleet.client.retire_site(A)
    assert A in [entry["site"] for entry in fleet.client.list_partitions()]
