"""Rules for the include graph of the C++ source."""

import graphlib
import os
import re
from collections import defaultdict
from pathlib import Path

from interface_support import REPOSITORY

SOURCE_DIRECTORY = REPOSITORY / "src"
TEST_CODE = re.compile(r"^simulation/|(^|/)(fuzz|testing|memory)/|/test_\w+\.h$|_test\.cc$|_fixture\.h$")


def list_product_includes():
    """Yields the paths, relative to src/, of each including file that is not test code and of its header."""
    for path in sorted(SOURCE_DIRECTORY.rglob("*")):
        source = path.relative_to(SOURCE_DIRECTORY)
        if path.suffix in (".cc", ".h") and not TEST_CODE.search(str(source)):
            for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
                yield source, Path(header)


def test_directories_include_each_other_in_no_cycle():
    dependencies = defaultdict(set)
    for source, header in list_product_includes():
        if source.parent != header.parent:
            # An edge joins two children of the closest common directory, or a child and that directory's own files.
            depth = len(os.path.commonprefix([source.parent.parts, header.parent.parts])) + 1
            dependencies[Path(*source.parent.parts[:depth])].add(Path(*header.parent.parts[:depth]))
    assert Path("coordinator/steps") in dependencies[Path("coordinator/lifecycle")]
    graphlib.TopologicalSorter(dependencies).prepare()  # Raises CycleError, which lists the directories.


def test_product_includes_no_test_code():
    assert not [(source, header) for source, header in list_product_includes() if TEST_CODE.search(str(header))]
