# make         builds build/bin/epocharray and the libraries
# make demo    runs the main job, small, on a local cluster, and ends with a report and a picture
# make test    runs every test, and then those that suit them under the sanitizers and Clang
# make check   takes five minutes, and is for each merge: unit tests, simulated and real jobs
# make lint    checks the format and the types, and lints what is new;  make format  mends the format
# make bench   runs our benchmarks beside other systems, and draws the comparison
# make dist    makes dist/epocharray, which runs on a host with nothing installed
#
# Each first installs the Debian packages that are missing. Parquet also needs Apache Arrow, which
# comes from conda-forge if you have micromamba. ARROW=FOLDER names your own, and ARROW= none.

# A compiler can take 1.5 GB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 1500000); \
                  print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
ARROW ?= $(shell scripts/conda-env libparquet=25)
DEMO = build/demo
CHECKED_JOBS = tests/layers tests/cluster/test_reference.py tests/cluster/test_counts.py \
  tests/cluster/test_api.py tests/promises \
  tests/cluster/test_bench_job.py::test_killed_machines_change_no_bit_of_the_result
SOURCES = $(shell find $(wildcard include src dataflow trees cli bench python examples tests) \
            -name '*.cc' -o -name '*.h' -o -name '*.hpp')

.PHONY: all demo test check bench lint format dist clean packages test-packages configure
.NOTPARALLEL:

all: packages configure
	cmake --build build -j $(JOBS) --target products

demo: all
	rm -rf $(DEMO)
	mkdir -p $(DEMO)
	build/bin/epocharray bench job --workers 4 --machines 2 --cache 64MiB \
	  --dir $(DEMO)/store --picture $(DEMO)/particles.png
	build/bin/epocharray report --dir $(DEMO)/store --picture $(DEMO)/particles.png \
	  -o $(DEMO)/report.html
	rm -r $(DEMO)/store
	@echo "Open file://$(abspath $(DEMO))/report.html in a browser."

test: test-packages configure
	scripts/run-tests --jobs $(JOBS)

check: test-packages configure
	cmake --build build -j $(JOBS)
	ctest --test-dir build -j $(JOBS) --output-on-failure --label-exclude release_only
	/usr/bin/python3 -m pytest -n $$((($(JOBS) + 4) / 5)) $(CHECKED_JOBS)

# For a part of it: make bench BENCH="--rounds 1 --suites reads disk"
bench: all
	@scripts/install-packages scripts/bench-packages.txt
	cmake -B build -DEPOCHARRAY_PEERS=ON
	cmake --build build -j $(JOBS) --target peers
	rm -f build/bench/results.jsonl
	bench/compare/measure.py build/bench/results.jsonl $(BENCH)
	bench/compare/report.py build/bench/results.jsonl --chart build/bench/comparison.svg

# To lint only a branch: make lint BASE=main
lint: test-packages configure
	cmake --build build -j $(JOBS) # The build tells which sources include a changed header.
	scripts/lint --jobs $(JOBS) $(if $(BASE),--base $(BASE))

format: test-packages
	clang-format-16 -i $(SOURCES)

dist: all
	scripts/make-dist build dist/epocharray

clean:
	rm -rf build build-asan build-tsan build-clang build-fuzz dist

packages:
	@scripts/install-packages scripts/packages.txt

test-packages:
	@scripts/install-packages scripts/packages.txt scripts/test-packages.txt

configure:
	cmake --preset release --log-level=WARNING -DEPOCHARRAY_ARROW="$(ARROW)"
