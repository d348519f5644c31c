# Run PACKAGES=./test/cli make test to test some packages only.
PACKAGES ?= ./...

.PHONY: build test lint clean

build:
	scripts/with build go build -o bin/tine ./cmd/tine

test:
	scripts/with test scripts/test $(PACKAGES)

lint:
	scripts/with lint scripts/lint

clean:
	rm -rf bin dist
