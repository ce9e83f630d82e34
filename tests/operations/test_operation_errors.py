"""No ID or value leaves a site in an error message."""

import pytest

import coreset

SECRET = "7654321"
ROWS = b"shopper,x,y,w\n" + b"user,1.5,2.5,1\n" * 200
INVALID_FILES = {
    "id.csv": ROWS + b"j\xf67654321,1.5,2.5,1\n",
    "text.csv": ROWS + b"user,a7654321,2.5,1\n",
    "currency.csv": ROWS + b"user,$7654321,2.5,1\n",
    "weight.csv": ROWS + b"user,1.5,2.5,-7654321\n",
    "column.csv": b"shopper,x,y,w\nuser,a7654321,2.5,1\n",
    "header.csv": b"a7654321,1.5,2.5,1\nuser,1.5,2.5,1\n",
}


def test_errors_of_an_operation_quote_no_value(fleet):
    options = {"id_column": "shopper", "weight_column": "w"}
    fleet.input_root.mkdir(exist_ok=True)
    for name, contents in INVALID_FILES.items():
        (path := fleet.input_root / name).write_bytes(contents)
        with pytest.raises(coreset.InvalidArgumentError, match=SECRET):
            fleet.ingest_rows(fleet.C, path, **options)

        operation = fleet.client.ingest_files(str(path), regions=["west"], **options)
        with pytest.raises(coreset.CoresetError, match=name):
            fleet.finish_operation(operation)

        (site,) = fleet.client.get_operation(operation["operation_id"])["sites"]
        assert "shown only at the site" in site["error"]["message"]
        assert SECRET not in site["error"]["message"]
