"""An append that repeats a stored file's rows is refused, and one that only resembles them is not."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pytest
from fleet import Fleet, make_rows

import coreset


def make_frame(rows, has_ids, first_id=0):
    frame = pd.DataFrame(rows).add_prefix("x")
    return frame.assign(shopper=np.arange(len(frame)) + first_id) if has_ids else frame


def append_files(fleet, directory, frames, **options):
    directory.mkdir()
    for index, frame in enumerate(frames):
        frame.to_parquet(directory / f"{index}.parquet", index=False)
    id_column = "shopper" if "shopper" in frames[0] else None
    return fleet.ingest_rows(fleet.A, directory, id_column=id_column, **options)["added_row_count"]


@pytest.mark.parametrize("options", [{"partition": "day", "append": True}, {"register": True}], ids=["late", "unnamed"])
@pytest.mark.parametrize("has_ids", [False, True])
def test_append_with_the_rows_of_a_stored_file_needs_a_new_key(fleet, tmp_path, has_ids, options):
    frame = make_frame(make_rows(500), has_ids)
    day, first, second, third, new = (frame[start : start + 100] for start in range(0, 500, 100))
    append_files(fleet, tmp_path / "day", [day], partition="day")
    for index, batch in enumerate((first, second, third)):
        assert append_files(fleet, tmp_path / f"batch-{index}", [batch], **options) == 100
    mixed = pd.concat([second, new]).sample(frac=1, random_state=0)
    inputs = {
        "mixed": [mixed],
        "split": [mixed[:70], mixed[70:]],
        "merged": [pd.concat([first, third])],
        "whole-day": [frame],
        "rounded": [first.round(2), new],
    }
    if has_ids:
        inputs["rounded-and-mixed"] = [mixed.round(3)]
    for name, frames in inputs.items():
        with pytest.raises(coreset.ConflictError, match=r"repeats the rows of .*0\.parquet in partition="):
            append_files(fleet, tmp_path / name, frames, **options)
    assert fleet.client.list_partitions()[0]["row_count"] == 400
    assert append_files(fleet, tmp_path / "deliberate", [mixed], key="again", **options) == 200


@pytest.mark.parametrize("has_ids", [False, True])
def test_appends_that_share_ids_or_frequent_rows_are_added(fleet, tmp_path, has_ids):
    generator = np.random.default_rng(0)
    rows = generator.normal(size=(200, 6)) / 10
    # A third of the shoppers has changed.
    next_rows = np.where(np.arange(200)[:, None] % 3 == 0, rows + 0.01, rows)
    batches = [np.zeros((100, 6)), rows, rows + 0.001, next_rows]
    batches += [generator.integers(2, size=(row_count, 6)) + 5.0 for row_count in (1, 20, 2000, 2001)]
    for index, batch in enumerate(batches):
        # A file of one row is repeated by any row with its ID and its values.
        frame = make_frame(batch, has_ids, first_id=-1 if len(batch) == 1 else 0)
        assert append_files(fleet, tmp_path / str(index), [frame]) == len(batch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an append is only compared with whole files")
@pytest.mark.parametrize(
    ("has_ids", "repeat_rows"),
    [(True, lambda frame: frame[:50]), (False, lambda frame: frame[::-1].round(3))],
    ids=["part", "rounded-and-reordered"],
)
def test_append_counts_no_stored_row_twice(fleet, tmp_path, has_ids, repeat_rows):
    frame = make_frame(make_rows(200), has_ids)
    append_files(fleet, tmp_path / "day", [frame[:100]], partition="day")
    with suppress(coreset.ConflictError):
        append_files(fleet, tmp_path / "late", [repeat_rows(frame[:100]), frame[100:]], partition="day", append=True)
    assert fleet.client.list_partitions()[0]["row_count"] in (100, 200)


@pytest.mark.parametrize("is_registered", [False, True])
def test_repeated_file_is_found_after_skipped_and_partly_repeated_files(fleet, tmp_path, is_registered):
    frame = make_frame(make_rows(1000), has_ids=True)
    files = [frame[start : start + 100] for start in range(0, 1000, 100)]
    append_files(fleet, tmp_path / "stored", files, register=is_registered)
    # Each of these files keeps three rows in four, and so most keep their probes.
    changed = pd.concat(files[1:8:2])
    changed = changed.assign(x0=changed.x0.where(changed.shopper % 4 > 0, changed.x0 + 100))
    with pytest.raises(coreset.ConflictError, match=r"repeats the rows of .*9\.parquet"):
        append_files(fleet, tmp_path / "repeated", [pd.concat([changed, files[9]])])
    assert append_files(fleet, tmp_path / "changed", [changed]) == 400


def test_append_reads_no_stored_file_whose_probe_it_lacks(fleet, tmp_path):
    frame = make_frame(make_rows(200), has_ids=True)
    append_files(fleet, tmp_path / "stored", [frame[:100], frame[100:]], register=True)
    (tmp_path / "stored/0.parquet").unlink()
    # Of two appends that change different rows, at least one has the second file's probe.
    for remainder in (0, 1):
        changed = frame.assign(x0=frame.x0.where(frame.shopper % 4 != remainder, frame.x0 + 100))[100:]
        assert append_files(fleet, tmp_path / f"changed-{remainder}", [changed]) == 100


@pytest.mark.parametrize("has_ids", [False, True])
def test_append_repeats_a_stored_file_only_with_its_weights(fleet, tmp_path, has_ids):
    generator = np.random.default_rng(0)
    frame = make_frame(make_rows(150), has_ids)
    first, second = (frame.assign(sales=generator.uniform(1, 1000, 150)) for _ in range(2))
    assert append_files(fleet, tmp_path / "first", [first[:100]], weight_column="sales") == 100
    for name, repeated in {"grown": first, "rounded": first.round({"sales": 1})}.items():
        with pytest.raises(coreset.ConflictError, match="repeats the rows"):
            append_files(fleet, tmp_path / name, [repeated], weight_column="sales")
    assert append_files(fleet, tmp_path / "second", [second], weight_column="sales") == 150


@pytest.mark.parametrize(
    "failed_sites",
    [[None], [None, Fleet.A], [None, Fleet.B], [Fleet.A, Fleet.B], [Fleet.B, Fleet.A]],
    ids=["no retry", "retry fails there", "retry fails elsewhere", "refusal in the retry", "commit in the retry"],
)
def test_new_key_after_a_refusal_at_one_site_adds_no_rows_twice_at_the_others(fleet, tmp_path, failed_sites):
    def write_batch(name, row_counts):
        for index, (site, row_count) in enumerate(zip(fleet.SITES, row_counts, strict=True)):
            (directory := fleet.input_root / site / name).mkdir(parents=True)
            rows = make_rows(100, index if site == fleet.A else row_count + index)[:row_count]
            make_frame(rows, has_ids=False).to_parquet(directory / "0.parquet")
        return f"{fleet.input_root}/{{site}}/{name}"

    def append_batch(pattern, **options):
        with suppress(coreset.CoresetError):
            fleet.finish_operation(fleet.client.ingest_files(pattern, **options))
        return [site["row_count"] for site in fleet.client.list_partitions()]

    assert append_batch(write_batch("first", [50, 50, 50])) == [50, 50, 50]
    pattern = write_batch("second", [100, 70, 70])
    for site in failed_sites:
        if site:
            (fleet.input_root / site / "second").rename(tmp_path / "unpublished")
        row_counts = append_batch(pattern)
        if site:
            (tmp_path / "unpublished").rename(fleet.input_root / site / "second")
    assert row_counts == [50, 120, 120]
    for _ in range(2):
        assert append_batch(pattern, key="remedy") == [150, 120, 120]
    assert append_batch(pattern, key="deliberate") == [250, 190, 190]
