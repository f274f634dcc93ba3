package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

func TestNewLogStartsInTheSpaceOfTheReserveFile(t *testing.T) {
	device := memdisk.New(memdisk.Options{Capacity: reserveFileSize})
	(&Node{config: Config{FS: device}}).createReserveFile()
	options := logstore.Options{FS: device, Runtime: sched.NewSystemRuntime(), Registerer: prometheus.NewRegistry()}
	log, err := openLog(options)
	if err != nil {
		t.Fatal(err)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}
