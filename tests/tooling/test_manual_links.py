"""The relative links and anchors of README.md, CHANGELOG.md and docs/."""

import re

import pytest
from interface_support import REPOSITORY

PAGE_PATHS = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *sorted(REPOSITORY.glob("docs/**/*.md"))]


def read_prose(path):
    return re.sub(r"(?ms)^```.*?^```", "", path.read_text())


def list_anchors(path):
    """Returns the anchors that GitHub derives from the headings."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(path))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page_path, link):
    relative_path, _, anchor = link.partition("#")
    target_path = page_path.parent / relative_path if relative_path else page_path
    return target_path.exists() and (not anchor or anchor in list_anchors(target_path))


@pytest.mark.parametrize("page_path", PAGE_PATHS, ids=lambda path: path.name)
def test_every_relative_link_has_its_file_and_heading(page_path):
    links = re.findall(r'(?:\]\(|src=")([^)"]+)', read_prose(page_path))
    assert [link for link in links if "://" not in link and not is_valid_link(page_path, link)] == []
