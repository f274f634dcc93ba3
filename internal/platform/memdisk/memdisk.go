// Package memdisk is an in-memory disk.FS that can lose power and inject faults. For a given seed
// and sequence of calls its behavior is deterministic.
package memdisk

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// ErrCrashed is returned by files and mounts that were opened before a Crash.
var ErrCrashed = errors.New("the simulated disk lost power")

// Operation identifies a kind of filesystem call.
type Operation string

// The operations that are counted and that can fail.
const (
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationList          Operation = "list"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMakeDirectory Operation = "make directory"
	OperationSyncDirectory Operation = "sync directory"
)

const defaultCapacity = 1 << 40

// Options configure a Disk. The zero value is valid.
type Options struct {
	Seed uint64
	// Runtime provides the time for latencies and stalls. Without it no call blocks.
	Runtime sched.Runtime
	// WriteLatency and SyncLatency are means. Each call takes 0.5 to 1.5 times as long.
	WriteLatency, SyncLatency time.Duration
	// Capacity limits the sum of the file sizes, each rounded up to a block. Zero means 1 TiB.
	Capacity int64
}

// Disk is a simulated device. It is an FS that stays usable across crashes; Mount returns one that
// does not.
type Disk struct {
	mount

	mutex          sync.Mutex // guards the fields below and every inode
	options        Options
	random         *rand.Rand
	root           *inode
	crashCount     int
	operationCount int
	faultInjector  func(operation Operation, name string) error
	failureNumber  int // the operation that returns failure
	failure        error
	crashNumber    int // the operation before which the disk crashes
	isStalled      bool
	stalledTasks   []sched.Signal
}

// New returns an empty Disk.
func New(options Options) *Disk {
	d := &Disk{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), root: newDirectoryInode()}
	d.mount = mount{device: d, survivesCrashes: true}
	return d
}

// Mount returns the FS of one process: after the next Crash all its calls return ErrCrashed.
func (d *Disk) Mount() disk.FS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &mount{device: d, bootNumber: d.crashCount}
}

// Crash simulates a power loss. Each unsynced page write is kept, dropped or torn at any byte, and
// each unsynced directory operation is kept or dropped, regardless of order.
func (d *Disk) Crash() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashLocked()
}

func (d *Disk) crashLocked() {
	d.root.crash(d.random)
	d.killProcessLocked()
}

// KillProcess invalidates the open files and mounts like Crash, but keeps the unsynced changes
// visible and unsynced, as the page cache does after SIGKILL.
func (d *Disk) KillProcess() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.killProcessLocked()
}

func (d *Disk) killProcessLocked() {
	d.crashCount++
	d.wakeStalledTasksLocked()
}

// Clone returns a Disk with the currently visible content, all of it durable, and the same options.
// It shares the file pages and copies no injected fault.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	options := d.options
	options.Seed = d.random.Uint64()
	result := New(options)
	result.root = d.root.clone()
	return result
}

// SetCapacity changes Options.Capacity. A write that extends a file beyond it fails with ENOSPC.
func (d *Disk) SetCapacity(capacity int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.options.Capacity = capacity
}

// SetLatency changes Options.WriteLatency and Options.SyncLatency.
func (d *Disk) SetLatency(writeLatency, syncLatency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.options.WriteLatency, d.options.SyncLatency = writeLatency, syncLatency
}

// SetStalled blocks or resumes writes and syncs. It requires Options.Runtime.
func (d *Disk) SetStalled(isStalled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStalled = isStalled
	d.wakeStalledTasksLocked()
}

func (d *Disk) wakeStalledTasksLocked() {
	for _, signal := range d.stalledTasks {
		signal.Notify()
	}
	d.stalledTasks = nil
}

// SetFaultInjector installs a function that runs before each operation and must not call the Disk.
// If it returns an error, such as syscall.EIO, the operation fails without effect. Nil removes it.
func (d *Disk) SetFaultInjector(injector func(operation Operation, name string) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faultInjector = injector
}

// FailOperation makes the nth operation from now fail with err. The next operation has n = 1.
func (d *Disk) FailOperation(n int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureNumber, d.failure = d.operationCount+n, err
}

// CrashAtOperation calls Crash instead of the nth operation from now. With n = 0 it cancels that.
func (d *Disk) CrashAtOperation(n int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashNumber = d.operationCount + n
}

// GetOperationCount returns the number of operations so far.
func (d *Disk) GetOperationCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.operationCount
}

// GetUsedBytes returns the sum of the file sizes, each rounded up to a block.
func (d *Disk) GetUsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.root.getUsedBytes()
}

// ListFiles returns the paths of all files, in a deterministic order.
func (d *Disk) ListFiles() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return appendFilePaths(nil, "", d.root)
}

func appendFilePaths(paths []string, name string, node *inode) []string {
	if node.children == nil {
		return append(paths, name)
	}
	for _, childName := range node.listNames() {
		paths = appendFilePaths(paths, path.Join(name, childName), node.children[childName])
	}
	return paths
}

// FlipBit inverts one bit of a file, durably. bitIndex is taken modulo the number of bits in the
// file. An empty file is left unchanged.
func (d *Disk) FlipBit(name string, bitIndex uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.findInodeLocked(name)
	if node == nil {
		return &fs.PathError{Op: "flip bit", Path: name, Err: fs.ErrNotExist}
	}
	if node.current.size == 0 {
		return nil
	}
	offset := int64(bitIndex / 8 % uint64(node.current.size))
	index, start := int(offset/disk.BlockSize), int(offset%disk.BlockSize)
	for _, version := range []*content{&node.current, &node.durable} {
		if offset < version.size {
			version.writePage(index, start, []byte{version.getPage(index)[start] ^ 1<<(bitIndex%8)})
		}
	}
	return nil
}

// waitForDeviceLocked releases the mutex for the latency of one call and for any stall.
func (d *Disk) waitForDeviceLocked(meanLatency time.Duration) {
	runtime, crashCount := d.options.Runtime, d.crashCount
	if runtime == nil {
		return
	}
	if meanLatency > 0 {
		latency := meanLatency/2 + time.Duration(d.random.Int64N(int64(meanLatency)))
		d.waitUnlocked(runtime.NewSignal(), latency)
	}
	for d.isStalled && d.crashCount == crashCount {
		signal := runtime.NewSignal()
		d.stalledTasks = append(d.stalledTasks, signal)
		d.waitUnlocked(signal, sched.NoTimeout)
	}
}

func (d *Disk) waitUnlocked(signal sched.Signal, timeout time.Duration) {
	d.mutex.Unlock()
	defer d.mutex.Lock()
	signal.Wait(context.Background(), timeout)
}
