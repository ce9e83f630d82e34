"""Builds the relocatable tarball: programs, their shared libraries, the Python package, docs and systemd files."""

import argparse
import json
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
# coresetd loads the module from its own directory.
PROGRAM_NAMES = ("coreset", "coresetd", "libcoreset_readers.so")
PYTHON_BUILD_OUTPUT = shutil.ignore_patterns("__pycache__", "*.egg-info")


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def list_libraries(programs: list[Path], environment: Path) -> dict[str, Path]:
    """Maps the name of each library that `programs` load from `environment` to its file. The host provides glibc."""
    matches = re.findall(r"^\s(\S+) => (.+) \(0x", run_command("ldd", *programs), re.MULTILINE)
    libraries = {name: Path(path).resolve() for name, path in matches}
    return {name: path for name, path in libraries.items() if path.is_relative_to(environment)}


def install_binary(source: Path, destination: Path, rpath: str, environment: Path) -> None:
    destination.parent.mkdir(exist_ok=True)
    run_command("strip", "--strip-unneeded", "-o", destination, source)
    destination.chmod(0o755)
    run_command("patchelf", "--force-rpath", "--set-rpath", rpath, destination)
    # conda writes its prefix into libraries such as OpenSSL, which load configuration and modules from there. On
    # another host any user might own that path, so it becomes the root directory, at the same length.
    prefix = bytes(environment)
    destination.write_bytes(destination.read_bytes().replace(prefix, b"/" * len(prefix)))


def format_library_licenses(libraries: dict[str, Path], environment: Path) -> str:
    paths = {str(path.relative_to(environment)) for path in libraries.values()}
    packages = (json.loads(path.read_text()) for path in sorted(environment.glob("conda-meta/*.json")))
    return "The libraries in lib/ come from these conda-forge packages, under their own licenses.\n\n" + "".join(
        f"{package['name']} {package['version']}: {package['license']}\n"
        for package in packages
        if paths.intersection(package["files"])
    )


def build_package(binary_directory: Path, environment: Path, output_directory: Path) -> Path:
    programs = [binary_directory / name for name in PROGRAM_NAMES]
    version = run_command(binary_directory / "coresetd", "--version").split()[1]
    archive = output_directory / f"coreset-{version}-linux-x86_64.tar.gz"
    libraries = list_libraries(programs, environment)
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as staging_directory:
        root = Path(staging_directory) / f"coreset-{version}"
        shutil.copytree(SOURCE_DIRECTORY / "docs", root / "docs")
        shutil.copytree(SOURCE_DIRECTORY / "packaging/systemd", root / "systemd")
        shutil.copytree(SOURCE_DIRECTORY / "packaging/prometheus", root / "prometheus")
        shutil.copytree(SOURCE_DIRECTORY / "python", root / "python", ignore=PYTHON_BUILD_OUTPUT)
        for name in ("README.md", "pyproject.toml"):
            shutil.copy(SOURCE_DIRECTORY / name, root)
        for program in programs:
            install_binary(program, root / "bin" / program.name, "$ORIGIN/../lib", environment)
        for name, path in libraries.items():
            install_binary(path, root / "lib" / name, "$ORIGIN", environment)
        (root / "LIBRARIES.txt").write_text(format_library_licenses(libraries, environment))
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
