# Each target installs what it needs. To test some packages only: make test PACKAGES=./test/cli
PACKAGES ?= ./...

.PHONY: build demo test lint dist clean

build:
	scripts/with build go build -o bin/tine ./cmd/tine

# A release archive has the program, and no source.
demo: $(if $(wildcard go.mod),build)
	scripts/with demo scripts/demo

test:
	scripts/with test scripts/test $(PACKAGES)

lint:
	scripts/with lint scripts/lint

dist: build
	scripts/dist

clean:
	rm -rf bin dist
