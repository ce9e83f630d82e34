# Every target creates the conda environment in .env when it is missing or environment.yml has changed.
ENVIRONMENT_DIRECTORY ?= $(CURDIR)/.env
BUILD_DIRECTORY ?= build
CONDA ?= $(firstword $(foreach name,micromamba mamba conda,$(shell command -v $(name))))
ICEBERG_ENVIRONMENT_DIRECTORY ?= $(CURDIR)/.env-iceberg
export PATH := $(ENVIRONMENT_DIRECTORY)/bin:$(PATH)

.PHONY: build build-tests configure demo environment format golden-digests lint package stage-wheel test test-asan test-iceberg test-sanitizers test-tsan wheel

# Tests and benchmarks run the programs of this build.
export CORESET_BINARY_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/bin
CORE_COUNT := $(shell nproc)
TEST_WORKER_COUNT ?= $(CORE_COUNT)
CPP_FILES = $(shell find src tests bench -name '*.cc' -o -name '*.h')

build: configure
	cmake --build $(BUILD_DIRECTORY) --target coreset coresetd harness_native python_extension

build-tests: configure
	cmake --build $(BUILD_DIRECTORY)

test: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(CORE_COUNT) --output-on-failure
	python -m pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal $(PYTEST_FLAGS)
	$(MAKE) test-iceberg

# tests/conftest.py needs the main environment's packages.
test-iceberg: build
	$(call update_environment,tests/iceberg/environment.yml,$(ICEBERG_ENVIRONMENT_DIRECTORY))
	$(ICEBERG_ENVIRONMENT_DIRECTORY)/bin/python -m pytest --noconftest -p object_store_fixtures tests/iceberg

golden-digests: build
	PYTHONPATH=bench:python python tests/golden/golden_jobs.py

test-sanitizers: test-asan test-tsan

test-asan: SANITIZERS := address,undefined
test-tsan: SANITIZERS := thread
test-asan test-tsan: test-%:
	$(MAKE) build-tests BUILD_DIRECTORY=build-$* CMAKE_FLAGS=-DCORESET_SANITIZERS=$(SANITIZERS)
	tests/run-sanitized build-$*

package: build
	python packaging/build_package.py --binary-directory $(BUILD_DIRECTORY)/bin \
	  --environment $(ENVIRONMENT_DIRECTORY) --output-directory dist

wheel: build
	BUILD_DIRECTORY=$(BUILD_DIRECTORY) python -m pip wheel --no-build-isolation --no-deps --no-index --wheel-dir dist .

# setup.py calls this, with the package's directory in the wheel as PACKAGE_DIRECTORY.
stage-wheel: configure
	cmake --build $(BUILD_DIRECTORY) --target coreset coresetd python_extension
	python packaging/bundle.py --binary-directory $(BUILD_DIRECTORY)/bin --environment $(ENVIRONMENT_DIRECTORY) \
	  --extension "python/coreset/$(EXTENSION_NAME)" --package-directory "$(PACKAGE_DIRECTORY)"

demo: build
	@bench/demo

# clang-tidy needs the generated protobuf headers. mypy.ini lists the Python source.
lint: configure
	clang-format --dry-run --Werror $(CPP_FILES)
	ruff format --check
	ruff check
	mypy
	cmake --build $(BUILD_DIRECTORY) --target coreset_proto
	run-clang-tidy -quiet -hide-progress -p $(BUILD_DIRECTORY) -extra-arg=-isystem$(ENVIRONMENT_DIRECTORY)/include \
	  '^$(CURDIR)/(src|tests|bench)/'

format: environment
	clang-format -i $(CPP_FILES)
	ruff format

configure: $(BUILD_DIRECTORY)/build.ninja

$(BUILD_DIRECTORY)/build.ninja: | environment
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DCMAKE_PREFIX_PATH=$(ENVIRONMENT_DIRECTORY) \
	  -DCMAKE_CXX_COMPILER=$(ENVIRONMENT_DIRECTORY)/bin/g++ \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=$(ENVIRONMENT_DIRECTORY)/bin/ccache $(CMAKE_FLAGS)

environment:
	$(call update_environment,environment.yml,$(ENVIRONMENT_DIRECTORY))

# Creates the conda environment of the file $(1) in the directory $(2), or updates it if that file has changed.
define update_environment
@cmp -s $(1) $(2)/environment.yml || { \
  test -n "$(CONDA)" || { echo "micromamba, mamba or conda must be on PATH" >&2; exit 1; }; \
  if [ -d $(2)/conda-meta ]; then action=update; else action="create --yes"; fi; \
  CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true $(CONDA) env $$action --quiet \
    --prefix "$$(realpath -m $(2))" --file $(1) && \
  cp $(1) $(2)/environment.yml; }
endef
