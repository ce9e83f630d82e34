"""Copies the programs, the extension module, their shared libraries and licenses into a wheel's package directory."""

import argparse
import re
import shutil
import subprocess
from pathlib import Path

from licenses import copy_licenses, list_compiled_files

# The programs load the module from their own directory.
PROGRAM_NAMES = ("coreset", "coresetd", "libcoreset_readers.so")
EXTENSION_LIBRARY_DIRECTORY = "extension_libraries"


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def list_libraries(programs: list[Path], environment: Path) -> dict[str, Path]:
    """Maps the name of each library that `programs` load from `environment` to its file. The host provides glibc."""
    matches = re.findall(r"^\s(\S+) => (.+) \(0x", run_command("ldd", *programs), re.MULTILINE)
    libraries = {name: Path(path).resolve() for name, path in matches}
    return {name: path for name, path in libraries.items() if path.is_relative_to(environment)}


def install_binary(source: Path, destination: Path, rpath: str, environment: Path) -> None:
    destination.parent.mkdir(parents=True, exist_ok=True)
    run_command("strip", "--strip-unneeded", "-o", destination, source)
    destination.chmod(0o755)
    run_command("patchelf", "--force-rpath", "--set-rpath", rpath, destination)
    # conda writes its prefix into libraries such as OpenSSL, which load configuration and modules from there. On
    # another host any user might own that path, so it becomes the root directory, at the same length.
    prefix = bytes(environment)
    destination.write_bytes(destination.read_bytes().replace(prefix, b"/" * len(prefix)))


def install_extension(extension: Path, environment: Path, package_directory: Path) -> None:
    """Renames the module's libraries, since the interpreter may already have loaded older ones of the same names."""
    libraries = list_libraries([extension], environment)
    directory = package_directory / EXTENSION_LIBRARY_DIRECTORY
    destinations = {name: directory / name.replace("lib", "libcoreset_", 1) for name in libraries}
    install_binary(extension, package_directory / extension.name, f"$ORIGIN/{directory.name}", environment)
    for name, destination in destinations.items():
        install_binary(libraries[name], destination, "$ORIGIN", environment)
        run_command("patchelf", "--set-soname", destination.name, destination)
    replacements = [word for name, path in destinations.items() for word in ("--replace-needed", name, path.name)]
    for path in (package_directory / extension.name, *destinations.values()):
        run_command("patchelf", *replacements, path)


def install_bundle(
    binary_directory: Path, extension: Path, environment: Path, root: Path, package_directory: Path
) -> None:
    """Writes bin/, lib/ and licenses/ to `root`, and the extension module to `package_directory`."""
    programs = [binary_directory / name for name in PROGRAM_NAMES]
    for program in programs:
        install_binary(program, root / "bin" / program.name, "$ORIGIN/../lib", environment)
    for name, path in list_libraries(programs, environment).items():
        install_binary(path, root / "lib" / name, "$ORIGIN", environment)
    install_extension(extension, environment, package_directory)
    bundled_files = list_libraries([*programs, extension], environment).values()
    copy_licenses({*bundled_files, *list_compiled_files(binary_directory.parent)}, environment, root / "licenses")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, required=True, help="holds coreset and coresetd")
    parser.add_argument("--extension", type=Path, required=True, help="the built module coreset._native")
    parser.add_argument("--environment", type=Path, required=True, help="the conda environment that built them")
    parser.add_argument("--package-directory", type=Path, required=True)
    options = parser.parse_args()
    directory = options.package_directory
    # setuptools keeps the files of earlier builds, and copies the checkout's modules for other interpreters.
    for name in ("bin", "lib", "licenses", EXTENSION_LIBRARY_DIRECTORY):
        shutil.rmtree(directory / name, ignore_errors=True)
    for path in directory.glob("*.so"):
        path.unlink()
    install_bundle(options.binary_directory, options.extension, options.environment.resolve(), directory, directory)


if __name__ == "__main__":
    main()
