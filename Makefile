# Each target installs what it needs. To test some packages only: make test PACKAGES=./test/cli

.PHONY: build pgo demo test test-bugs test-hollow chaos chaos-planted promises failures cost locks lint dist clean

# The profile has every package compiled anew, so the tests' builds go without it. So does: make build PGO=off
build:
	scripts/with build go build -pgo=$(or $(PGO),cmd/tine/rollouts.pgo) -o bin/tine ./cmd/tine

# Makes that profile, as root.
pgo:
	scripts/with test scripts/pgo

# A release archive has the program, and no source.
demo: $(if $(wildcard go.mod),build)
	scripts/with demo scripts/demo

# With no PACKAGES, the cases of test/bugs too, as root.
test:
	scripts/with test scripts/test $(PACKAGES)

# As root. For some only: make test-bugs CASES='merges/A-*'
test-bugs:
	scripts/with test test/bugs/run '$(or $(CASES),*)'

# Fails if a case passes with programs that do nothing. It takes CASES too.
test-hollow:
	scripts/with test test/bugs/hollow '$(or $(CASES),*)'

# Five minutes of faults, as root. For other runs: make chaos CHAOS='--seed 2 --duration 30m'
chaos:
	scripts/with build go build -tags faults -o bin/chaos/ ./cmd/tine ./test/chaos
	scripts/with chaos bin/chaos/chaos run --tine bin/chaos/tine --out bin/chaos/$(shell date -u +%Y%m%dT%H%M%S) $(CHAOS)

# Plants bugs one at a time, and fails unless the checker catches each.
chaos-planted:
	scripts/with chaos go test -count=1 -timeout 90m -v ./test/chaos -run Planted -planted

# Checks test/promises/LIST.md from outside, as root. For other runs: make promises PROMISES='--seed 2 --minutes 12'
promises: build
	PATH="$(CURDIR)/bin:$$PATH" scripts/with test test/promises/run $(PROMISES)

# Loses a machine at peak, as root, and fails if a bound of test/failures/README.md is passed. For other runs: make failures FAILURES='--servers 10 --faults server'
failures: build
	PATH="$(CURDIR)/bin:$$PATH" scripts/with test test/failures/run $(FAILURES)

# Compares the buffers that forks and plain PostgreSQL read, and fails for every cliff. For other runs: make cost COST='-seed 2 -run Cost/deep'
cost:
	scripts/with test go test -count=1 -timeout 0 -parallel 3 -v ./test/cost -strict -rows 1000000 -writes 200000 -generated 40 $(COST)

# Times main's writers behind each kind of change of schema, with Tine and without. For other runs: make locks LOCKS='-run Longer -statements 200'
locks:
	scripts/with test go test -count=1 -timeout 0 -tags faults -v ./test/locks -timed -every -rows 1000000 -run 'Larger|Autovacuum' $(LOCKS)

lint:
	scripts/with lint scripts/lint

dist: build
	scripts/with build go build -o bin/tine-csi ./cmd/tine-csi
	scripts/dist

clean:
	rm -rf bin dist
