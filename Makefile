# make         builds build/bin/epocharray and the libraries
# make demo    runs the main job, small, on a local cluster, and ends with a report and a picture
# make test    runs every test, and then those that suit them under the sanitizers and Clang
# make lint    checks the format, and runs clang-tidy;  make format  mends the format
# make bench   runs our benchmarks beside other systems, and draws the comparison
# make dist    makes dist/epocharray, which runs on a host with nothing installed
#
# Each first installs the Debian packages that are missing.

# A compiler can take 1.5 GB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 1500000); \
                  print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
DEMO = build/demo
SOURCES = $(shell find $(wildcard include src dataflow trees cli bench python examples tests) \
            -name '*.cc' -o -name '*.h' -o -name '*.hpp')

.PHONY: all demo test bench lint format dist clean packages test-packages
.NOTPARALLEL:

all: packages build/build.ninja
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

test: test-packages
	scripts/run-tests --jobs $(JOBS)

# For a part of it: make bench BENCH="--rounds 1 --suites reads disk"
bench: all
	@scripts/install-packages scripts/bench-packages.txt
	cmake -B build -DEPOCHARRAY_PEERS=ON
	cmake --build build -j $(JOBS) --target peers
	rm -f build/bench/results.jsonl
	bench/compare/measure.py build/bench/results.jsonl $(BENCH)
	bench/compare/report.py build/bench/results.jsonl --chart build/bench/comparison.svg

lint: test-packages build/build.ninja
	clang-format-16 --dry-run --Werror $(SOURCES)
	cmake --build build -j $(JOBS) --target products # clang-tidy needs the generated headers.
	run-clang-tidy-16 -quiet -j $(JOBS) -p build '^$(CURDIR)/(src|dataflow|trees|cli|bench)/'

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

build/build.ninja:
	cmake --preset release
