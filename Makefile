# Tests never contact AWS: they use a local store, fake credentials and no metadata service.
export AWS_EC2_METADATA_DISABLED := true

TOOLS := $(CURDIR)/.tools
REVISION = $(shell git rev-parse HEAD 2>/dev/null)
LINKER_FLAGS = -X github.com/qcommit/qcommit/internal/platform/buildinfo.linkedRevision=$(REVISION)

# These packages start clusters of processes. They run one at a time, after all others.
PROCESS_PACKAGES = ./test/audit ./test/e2e ./test/scale
UNIT_PACKAGES = $(filter-out $(PROCESS_PACKAGES),$(shell go list -e ./... | sed 's|^github.com/qcommit/qcommit|.|'))

.PHONY: build build-test demo test test-portable race known-bugs lint generate

build:
	CGO_ENABLED=0 go build -trimpath -ldflags "$(LINKER_FLAGS)" -o bin/qcommit ./cmd/qcommit

# The tag faults adds the node flags that inject faults.
build-test:
	CGO_ENABLED=0 go build -trimpath -ldflags "$(LINKER_FLAGS)" -tags faults -o bin/qcommit-faults ./cmd/qcommit
	CGO_ENABLED=0 go build -trimpath -o bin/qcommit-test ./cmd/qcommit-test

demo: build
	bin/qcommit demo

test:
	go test -timeout 40m $(UNIT_PACKAGES)
	go test -timeout 40m -p 1 $(PROCESS_PACKAGES)

# Systems other than Linux use another poller, which this build tag selects on Linux too.
test-portable:
	GOOS=darwin go vet ./cmd/... ./client/...
	go test -tags portablepoller ./internal/network/... ./internal/frontend/...
	go build -tags portablepoller -o bin/qcommit-portable ./cmd/qcommit
	QCOMMIT_TEST_BINARY=$(CURDIR)/bin/qcommit-portable go test -count 1 -run '^TestDemo' ./test/e2e

# The end-to-end tests run nodes that have the detector too, and search their logs for its reports.
# Such a cluster needs several processors to sustain the fixed rate of a load, so one test runs per 3 processors.
# The model shares no state between goroutines, and the simulation runs on one thread.
race:
	go test -race -timeout 40m $(filter-out %/rejoinmodel %/simulation,$(UNIT_PACKAGES))
	go build -race -tags faults -o bin/qcommit-race ./cmd/qcommit
	QCOMMIT_TEST_BINARY=$(CURDIR)/bin/qcommit-race go test -race -timeout 40m -count 1 \
		-parallel $$((($$(nproc) + 2) / 3)) ./test/e2e

# The scripts of the README's known issues, which are expected to fail.
known-bugs: build build-test
	test/knownbugs/run

lint: $(TOOLS)/golangci-lint
	@unformatted=$$(gofmt -l $$(git ls-files '*.go')); \
		test -z "$$unformatted" || { echo "gofmt: $$unformatted"; exit 1; }
	$(TOOLS)/golangci-lint run --build-tags faults ./...
	go test ./test/layers
	cd benchmarks/postgres && $(TOOLS)/golangci-lint run ./...
	cd benchmarks/nats && $(TOOLS)/golangci-lint run ./...
	cd benchmarks/plots && $(TOOLS)/golangci-lint run ./...

generate:
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@v1.72.0
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(TOOLS) go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	GOBIN=$(TOOLS) go install \
		github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1-0.20240319094008-0393e58bdf10
	PATH="$(TOOLS):$$PATH" $(TOOLS)/buf generate
	sdk/python/check.sh generate
	cd sdk/typescript && npm ci && PATH="$(TOOLS):$$PATH" npm run generate

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.13.2
