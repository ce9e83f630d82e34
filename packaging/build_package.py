"""Builds the relocatable tarball: programs, libraries, licenses, the Python package, docs and systemd files."""

import argparse
import shutil
import sysconfig
import tempfile
from pathlib import Path

from bundle import install_bundle, run_command

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
PYTHON_BUILD_OUTPUT = shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")


def build_package(binary_directory: Path, environment: Path, output_directory: Path) -> Path:
    extension = SOURCE_DIRECTORY / f"python/coreset/_native{sysconfig.get_config_var('EXT_SUFFIX')}"
    version = run_command(binary_directory / "coresetd", "--version").split()[1]
    archive = output_directory / f"coreset-{version}-linux-x86_64.tar.gz"
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as staging_directory:
        root = Path(staging_directory) / f"coreset-{version}"
        shutil.copytree(SOURCE_DIRECTORY / "docs", root / "docs")
        shutil.copytree(SOURCE_DIRECTORY / "packaging/systemd", root / "systemd")
        shutil.copytree(SOURCE_DIRECTORY / "packaging/prometheus", root / "prometheus")
        shutil.copytree(SOURCE_DIRECTORY / "python", root / "python", ignore=PYTHON_BUILD_OUTPUT)
        for name in ("README.md", "CHANGELOG.md", "pyproject.toml"):
            shutil.copy(SOURCE_DIRECTORY / name, root)
        install_bundle(binary_directory, extension, environment, root, root / "python/coreset")
        staged_archive = root.with_name(archive.name)
        ownership = ("--owner=0", "--group=0", "--numeric-owner", "--mode=u+rw,go=rX")
        run_command("tar", "--sort=name", *ownership, "-czf", staged_archive, "-C", root.parent, root.name)
        return staged_archive.replace(archive)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, required=True, help="holds coreset and coresetd")
    parser.add_argument("--environment", type=Path, required=True, help="the conda environment that built them")
    parser.add_argument("--output-directory", type=Path, required=True)
    options = parser.parse_args()
    print(build_package(options.binary_directory, options.environment.resolve(), options.output_directory))


if __name__ == "__main__":
    main()
