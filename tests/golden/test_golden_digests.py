"""A rerun is promised to be identical under one algorithm version, so no result may change without a new one."""

import json
from pathlib import Path

import pytest
from golden_jobs import DIGESTS_PATH, compute_digests, record_digests

from harness.product import BINARY_DIRECTORY


def test_results_equal_those_recorded_for_the_algorithm_version(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("CORESET_PROGRAM", str(BINARY_DIRECTORY / "coreset"))
    expected = json.loads(DIGESTS_PATH.read_text())
    algorithm_version, digests = compute_digests()
    assert algorithm_version == expected["algorithm_version"], "run `make golden-digests`"
    assert digests == expected["digests"], "if intended, raise kAlgorithmVersion and run `make golden-digests`"


def test_changed_digest_is_recorded_only_under_a_higher_version(tmp_path: Path) -> None:
    path = tmp_path / "digests.json"
    record_digests(path, 1, {"first": "a"})
    record_digests(path, 1, {"first": "a", "added": "b"})
    with pytest.raises(SystemExit, match="raise kAlgorithmVersion"):
        record_digests(path, 1, {"first": "c", "added": "b"})
    assert json.loads(path.read_text())["digests"] == {"first": "a", "added": "b"}
    record_digests(path, 2, {"first": "c"})
    assert json.loads(path.read_text()) == {"algorithm_version": 2, "digests": {"first": "c"}}
