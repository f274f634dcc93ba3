package node

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

// The reserve file holds the space in which a log starts on a full disk, such as the one after a retirement.
const (
	reserveFileName = "reserve"
	reserveFileSize = 1 << 20
)

// replacingRegisterer replaces the metrics of a failed attempt.
type replacingRegisterer struct{ prometheus.Registerer }

func (r replacingRegisterer) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		r.Unregister(collector)
	}
	r.Registerer.MustRegister(collectors...)
}

// openLog gives the reserve file's space to a log that cannot start otherwise. It also repairs the
// entries that would stop their group, which needs disk reads and so must precede the event loop.
func openLog(options logstore.Options) (*logstore.Store, error) {
	log, err := logstore.Open(options)
	if errors.Is(err, syscall.ENOSPC) && options.FS.Remove(reserveFileName) == nil {
		if options.Registerer != nil {
			options.Registerer = replacingRegisterer{options.Registerer}
		}
		log, err = logstore.Open(options)
	}
	if err != nil {
		return nil, err
	}
	if err := replication.ClearUndeliverableEntries(log, options.Logger); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (n *Node) getReserveFileSize() int64 {
	return min(reserveFileSize, 4*cmp.Or(n.config.SegmentSize, reserveFileSize))
}

func (n *Node) isDiskFull() bool { return n.log.GetWritableBytes() < n.getReserveFileSize() }

// maintainDirectory creates the reserve file, at the latest in the space of the retired logs.
func (n *Node) maintainDirectory() error {
	if !n.isDiskFull() {
		n.createReserveFile()
	}
	if err := n.removeRetiredLogs(); err != nil {
		return err
	}
	n.createReserveFile()
	return nil
}

func (n *Node) createReserveFile() {
	if file, err := n.config.FS.Open(reserveFileName, 0); err == nil {
		_ = file.Close() // Nothing was written.
		return
	}
	zeros := make([]byte, n.getReserveFileSize())
	if err := disk.WriteFileAtomically(n.config.FS, reserveFileName, zeros); err != nil {
		n.config.Logger.Warn("cannot create the reserve file; the next start tries again", "error", err)
	}
}
