"""Builds the programs and the extension module into the wheel. Needs make, and micromamba, mamba or conda."""

import os
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class NativeBuild(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        extension_path = Path(self.get_ext_fullpath(extension.name)).absolute()
        variables = {
            "BUILD_DIRECTORY": os.environ.get("BUILD_DIRECTORY", f"build-{sys.implementation.cache_tag}"),
            "CMAKE_FLAGS": f"-DPython_EXECUTABLE='{sys.executable}'",
            "EXTENSION_NAME": extension_path.name,
            "PACKAGE_DIRECTORY": extension_path.parent,
        }
        # pip isolates its own interpreter through PYTHONPATH, which would hide the conda environment's packages.
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        assignments = [f"{name}={value}" for name, value in variables.items()]
        subprocess.run(["make", "stage-wheel", *assignments], check=True, env=environment)


setup(
    ext_modules=[Extension("coreset._native", sources=[])],
    cmdclass={"build_ext": NativeBuild},
    entry_points={"console_scripts": [f"{name} = coreset.scripts:run_{name}" for name in ("coreset", "coresetd")]},
)
