"""The package's document types against the API's schema."""

import json
import typing

import pytest
from interface_support import REPOSITORY

from coreset import documents

SCHEMAS = json.loads((REPOSITORY / "src/api/openapi.json").read_text())["components"]["schemas"]
RESPONSE_SCHEMA_NAMES = {
    name: name for name, value in vars(documents).items() if typing.is_typeddict(value) and name in SCHEMAS
} | {"JobParameters": "Parameters", "JobResult": "Result", "JobError": "Error", "ReportVersion": "Version"}


def list_members(type_name, schema_name):
    return set(getattr(documents, type_name).__annotations__), set(SCHEMAS[schema_name]["properties"])


@pytest.mark.parametrize(("type_name", "schema_name"), RESPONSE_SCHEMA_NAMES.items())
def test_response_type_has_the_required_members_and_no_unknown_one(type_name, schema_name):
    members, schema_members = list_members(type_name, schema_name)
    assert set(SCHEMAS[schema_name]["required"]) <= members <= schema_members


@pytest.mark.parametrize(
    ("type_name", "schema_name"),
    [
        ("JobOptions", "SubmitRequest"),
        ("JobOptions", "EstimateRequest"),
        ("AssignOptions", "AssignRequest"),
        ("OperationOptions", "DropRequest"),
        ("OperationOptions", "ExportRequest"),
        ("IngestOptions", "IngestRequest"),
    ],
)
def test_request_accepts_every_option(type_name, schema_name):
    members, schema_members = list_members(type_name, schema_name)
    assert members <= schema_members
