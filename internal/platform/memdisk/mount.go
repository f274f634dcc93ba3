package memdisk

import (
	"cmp"
	"io"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// mount implements disk.FS for one boot of a Disk.
type mount struct {
	device          *Disk
	bootNumber      int
	survivesCrashes bool
}

func (m *mount) isValidLocked() bool {
	return m.survivesCrashes || m.bootNumber == m.device.crashCount
}

// runOperation counts one operation, injects its fault, and otherwise runs body under the mutex.
func (m *mount) runOperation(operation Operation, name string, body func(d *Disk) error) error {
	d := m.device
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := m.injectFaultLocked(operation, name)
	if err == nil {
		err = body(d)
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (m *mount) injectFaultLocked(operation Operation, name string) error {
	d := m.device
	if !m.isValidLocked() {
		return ErrCrashed
	}
	d.operationCount++
	switch {
	case d.operationCount == d.crashNumber:
		d.crashLocked()
		return ErrCrashed
	case d.operationCount == d.failureNumber:
		return d.failure
	case d.faultInjector != nil:
		return d.faultInjector(operation, name)
	}
	return nil
}

func (d *Disk) findInodeLocked(name string) *inode {
	node := d.root
	for element := range strings.SplitSeq(path.Clean(name), "/") {
		if node != nil && element != "." {
			node = node.children[element]
		}
	}
	return node
}

func (d *Disk) findDirectoryLocked(name string) (*inode, error) {
	node := d.findInodeLocked(name)
	if node == nil {
		return nil, fs.ErrNotExist
	}
	if node.children == nil {
		return nil, syscall.ENOTDIR
	}
	return node, nil
}

func (d *Disk) getFreeBytesLocked() int64 {
	return max(0, cmp.Or(d.options.Capacity, defaultCapacity)-d.root.getUsedBytes())
}

// syncLocked persists the changes of node that precede the call, unless the disk crashes first.
func (d *Disk) syncLocked(node *inode) error {
	changeCount, crashCount := node.getChangeCount(), d.crashCount
	d.waitForDeviceLocked(d.options.SyncLatency)
	if d.crashCount != crashCount {
		return ErrCrashed
	}
	node.persistChanges(changeCount)
	return nil
}

// Open implements disk.FS.
func (m *mount) Open(name string, flags disk.OpenFlags) (result disk.File, err error) {
	err = m.runOperation(OperationOpen, name, func(d *Disk) error {
		parent, err := d.findDirectoryLocked(path.Dir(name))
		if err != nil {
			return err
		}
		node := parent.children[path.Base(name)]
		switch {
		case node == nil && flags&disk.Create == 0:
			return fs.ErrNotExist
		case node == nil:
			node = &inode{}
			parent.updateChildren(change{addedName: path.Base(name), child: node})
		case node.children != nil:
			return syscall.EISDIR
		}
		result = &file{
			mount: mount{device: d, bootNumber: d.crashCount}, name: name, node: node, isDirect: flags&disk.Direct != 0,
		}
		return nil
	})
	return result, err
}

// MakeDirectory implements disk.FS.
func (m *mount) MakeDirectory(name string) error {
	return m.runOperation(OperationMakeDirectory, name, func(d *Disk) error {
		parent := d.root
		for element := range strings.SplitSeq(path.Clean(name), "/") {
			if element == "." {
				continue
			}
			if parent.children[element] == nil {
				parent.updateChildren(change{addedName: element, child: newDirectoryInode()})
				parent.persistChanges(parent.getChangeCount())
			}
			parent = parent.children[element]
			if parent.children == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements disk.FS.
func (m *mount) List(directory string) (names []string, err error) {
	err = m.runOperation(OperationList, directory, func(d *Disk) error {
		node, err := d.findDirectoryLocked(directory)
		if err == nil {
			names = node.listNames()
		}
		return err
	})
	return names, err
}

// Rename implements disk.FS. It is atomic across a crash only within one directory.
func (m *mount) Rename(oldName, newName string) error {
	return m.runOperation(OperationRename, oldName, func(d *Disk) error {
		node := d.findInodeLocked(oldName)
		if node == nil {
			return fs.ErrNotExist
		}
		newParent, err := d.findDirectoryLocked(path.Dir(newName))
		if err != nil {
			return err
		}
		update := change{removedName: path.Base(oldName), addedName: path.Base(newName), child: node}
		if oldParent := d.findInodeLocked(path.Dir(oldName)); oldParent != newParent {
			oldParent.updateChildren(change{removedName: update.removedName})
			update.removedName = ""
		}
		newParent.updateChildren(update)
		return nil
	})
}

// Remove implements disk.FS. It succeeds if name does not exist.
func (m *mount) Remove(name string) error {
	return m.runOperation(OperationRemove, name, func(d *Disk) error {
		if d.findInodeLocked(name) != nil {
			d.findInodeLocked(path.Dir(name)).updateChildren(change{removedName: path.Base(name)})
		}
		return nil
	})
}

// SyncDirectory implements disk.FS.
func (m *mount) SyncDirectory(directory string) error {
	return m.runOperation(OperationSyncDirectory, directory, func(d *Disk) error {
		node, err := d.findDirectoryLocked(directory)
		if err != nil {
			return err
		}
		return d.syncLocked(node)
	})
}

// GetFreeBytes implements disk.FS.
func (m *mount) GetFreeBytes() (int64, error) {
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	if !m.isValidLocked() {
		return 0, ErrCrashed
	}
	return m.device.getFreeBytesLocked(), nil
}

type file struct {
	mount    mount
	name     string
	node     *inode
	isDirect bool
	isClosed bool
}

func (f *file) validateAccessLocked(offset int64, length int) error {
	switch {
	case !f.mount.isValidLocked():
		return ErrCrashed
	case f.isClosed:
		return fs.ErrClosed
	case offset < 0 || f.isDirect && (offset%disk.BlockSize != 0 || length%disk.BlockSize != 0):
		return syscall.EINVAL
	}
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.mount.runOperation(OperationRead, f.name, func(*Disk) error {
		if err := f.validateAccessLocked(offset, len(buffer)); err != nil {
			return err
		}
		length := int(min(int64(len(buffer)), f.node.current.size-offset))
		for count < length {
			position := offset + int64(count)
			count += copy(buffer[count:length],
				f.node.current.getPage(int(position / disk.BlockSize))[position%disk.BlockSize:])
		}
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// WriteAt writes the whole blocks that fit when the disk is full.
func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.mount.runOperation(OperationWrite, f.name, func(d *Disk) error {
		d.waitForDeviceLocked(d.options.WriteLatency)
		if err := f.validateAccessLocked(offset, len(data)); err != nil {
			return err
		}
		count = len(data)
		if end, size := offset+int64(count), disk.AlignUp(f.node.current.size); end > size {
			if sizeLimit := size + disk.AlignDown(d.getFreeBytesLocked()); end > sizeLimit {
				count = int(max(0, sizeLimit-offset))
			}
		}
		f.node.write(data[:count], offset)
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *file) Sync() error {
	return f.mount.runOperation(OperationSync, f.name, func(d *Disk) error {
		if err := f.validateAccessLocked(0, 0); err != nil {
			return err
		}
		return d.syncLocked(f.node)
	})
}

func (f *file) GetSize() (int64, error) {
	f.mount.device.mutex.Lock()
	defer f.mount.device.mutex.Unlock()
	return f.node.current.size, f.validateAccessLocked(0, 0)
}

func (f *file) Close() error {
	f.mount.device.mutex.Lock()
	defer f.mount.device.mutex.Unlock()
	f.isClosed = true
	return nil
}
