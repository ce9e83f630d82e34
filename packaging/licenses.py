"""Collects the license texts of the conda packages that the programs bundle or compile in."""

import json
import re
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

# SQLite is in the public domain.
LICENSES_WITHOUT_TEXT = {"blessing"}
# GCC's packages omit the text of their license, which has two parts. Others hold them.
GCC_LICENSE = "GPL-3.0-only WITH GCC-exception-3.1"
GCC_LICENSE_SOURCES = {"ld_impl_linux-64": "COPYING3", "libgcc": "RUNTIME.LIBRARY.EXCEPTION"}


def list_compiled_files(build_directory: Path) -> set[Path]:
    """Returns every source and header that the compiler has read, except for tests."""
    log = subprocess.check_output(["ninja", "-C", build_directory, "-t", "deps"], text=True)
    records = (record for record in log.split("\n\n") if "_test.dir/" not in record.partition(":")[0])
    names = {name for record in records for name in re.findall(r"^ +(.+)$", record, re.MULTILINE)}
    return {(build_directory / name).resolve() for name in names}


def list_license_files(package: dict[str, Any], environment: Path) -> dict[Path, Path]:
    """Maps relative paths to the license files of `package`, in conda's cache or else in `environment`."""
    directory = Path(package["extracted_package_dir"], "info/licenses")
    cached_files = {path.relative_to(directory): path for path in directory.rglob("*") if path.is_file()}
    installed_names = (name for name in package["files"] if name.startswith("share/licenses/"))
    return cached_files or {Path(Path(name).name): environment / name for name in installed_names}


def copy_licenses(used_files: Iterable[Path], environment: Path, output_directory: Path) -> None:
    """Writes one directory per package that supplies one of `used_files`, and an index."""
    used_names = {str(path.relative_to(environment)) for path in used_files if path.is_relative_to(environment)}
    records = (json.loads(path.read_text()) for path in sorted(environment.glob("conda-meta/*.json")))
    packages = {record["name"]: record for record in records}
    gcc_files = {
        Path(file_name): list_license_files(packages[name], environment).get(Path(file_name))
        for name, file_name in GCC_LICENSE_SOURCES.items()
    }
    index = "These conda-forge packages are bundled or compiled in. Their recipes name their sources.\n\n"
    for name, package in packages.items():
        if used_names.isdisjoint(package["files"]):
            continue
        index += f"{name} {package['version']}: {package['license']}\n"
        if package["license"] in LICENSES_WITHOUT_TEXT:
            continue
        files = gcc_files if package["license"] == GCC_LICENSE else list_license_files(package, environment)
        for relative_path, source in files.items() or [(Path(), None)]:
            if source is None:
                raise SystemExit(f"cannot find the license of package={name} in conda's cache; recreate {environment}")
            (output_directory / name / relative_path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, output_directory / name / relative_path)
    (output_directory / "INDEX.txt").write_text(index)
