"""A replica's copies of a file that was appended twice."""

import pytest
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

# ruff: noqa: F811


@pytest.mark.parametrize("copy_keys", [(None, "again"), ("again", None)], ids=["keyless first", "keyed first"])
def test_copy_takes_the_name_of_the_append_with_its_key(site, copy_keys):
    for key in (None, "again"):
        site.ingest_rows([A], 100, key=key)
    for _ in range(2):
        for key in copy_keys:
            site.ingest_rows([B], 100, key=key)
        assert site.list_partitions() == {"+00000001": (100, [A, B]), "+00000002": (100, [A, B])}
