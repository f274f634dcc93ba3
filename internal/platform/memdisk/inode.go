package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// A page is immutable once it is stored, so file versions and clones share it. Nil means zeros.
type page [disk.BlockSize]byte

var zeroPage page

// content is one version of a file.
type content struct {
	pages []*page
	size  int64
}

func (c *content) getPage(index int) *page {
	if index < len(c.pages) && c.pages[index] != nil {
		return c.pages[index]
	}
	return &zeroPage
}

// setPage stores data as the page at index, and extends the file to the offset end in that page.
func (c *content) setPage(index int, data *page, end int) {
	for len(c.pages) <= index {
		c.pages = append(c.pages, nil)
	}
	c.pages[index] = data
	c.size = max(c.size, int64(index)*disk.BlockSize+int64(end))
}

// writePage overwrites part of one page and returns the new page.
func (c *content) writePage(index, start int, data []byte) *page {
	var result *page
	if len(data) < disk.BlockSize || *(*page)(data) != zeroPage {
		result = new(*c.getPage(index))
		copy(result[start:], data)
	}
	c.setPage(index, result, start+len(data))
	return result
}

func (c *content) clone() content { return content{pages: slices.Clone(c.pages), size: c.size} }

// change is an unsynced modification: a write within one page, or an update of a directory.
type change struct {
	pageIndex, start, end int
	page                  *page // the whole page after the write

	removedName, addedName string
	child                  *inode
}

// inode is a file, or a directory if children is not nil.
type inode struct {
	current, durable          content
	children, durableChildren map[string]*inode
	unsynced                  []change
	syncedCount               int // changes that precede unsynced
}

func newDirectoryInode() *inode {
	return &inode{children: map[string]*inode{}, durableChildren: map[string]*inode{}}
}

func (n *inode) write(data []byte, offset int64) {
	for len(data) > 0 {
		index, start := int(offset/disk.BlockSize), int(offset%disk.BlockSize)
		length := min(len(data), disk.BlockSize-start)
		result := n.current.writePage(index, start, data[:length])
		n.unsynced = append(n.unsynced, change{pageIndex: index, start: start, end: start + length, page: result})
		data, offset = data[length:], offset+int64(length)
	}
}

func (n *inode) updateChildren(update change) {
	update.applyToChildren(n.children)
	n.unsynced = append(n.unsynced, update)
}

func (c change) applyToChildren(children map[string]*inode) {
	delete(children, c.removedName)
	if c.child != nil {
		children[c.addedName] = c.child
	}
}

func (n *inode) getChangeCount() int { return n.syncedCount + len(n.unsynced) }

// persistChanges makes the first changeCount changes of the inode's lifetime durable.
func (n *inode) persistChanges(changeCount int) {
	count := max(0, changeCount-n.syncedCount)
	for _, update := range n.unsynced[:count] {
		if n.children != nil {
			update.applyToChildren(n.durableChildren)
		} else {
			n.durable.setPage(update.pageIndex, update.page, update.end)
		}
	}
	n.unsynced = slices.Delete(n.unsynced, 0, count)
	n.syncedCount += count
}

// crash keeps a random subset of the unsynced changes of n and its descendants.
func (n *inode) crash(random *rand.Rand) {
	keptFraction := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, update := range n.unsynced {
		isKept := random.Float64() < keptFraction
		switch {
		case n.children == nil && (isKept || keptFraction > 0 && random.IntN(2) == 0):
			n.persistWrite(update, !isKept, random)
		case isKept:
			update.applyToChildren(n.durableChildren)
		}
	}
	if n.current.size > n.durable.size && random.IntN(4) == 0 {
		n.durable.size = n.current.size // the size is persisted without the data
	}
	n.unsynced, n.current, n.children = nil, n.durable.clone(), maps.Clone(n.durableChildren)
	for _, name := range n.listNames() {
		n.children[name].crash(random)
	}
}

// persistWrite makes one write durable or, if isTorn, a prefix or a suffix of it.
func (n *inode) persistWrite(write change, isTorn bool, random *rand.Rand) {
	start, end := write.start, write.end
	if isTorn {
		if boundary := start + random.IntN(end-start); random.IntN(2) == 0 {
			end = boundary
		} else {
			start = boundary
		}
	}
	source := write.page
	if source == nil {
		source = &zeroPage
	}
	n.durable.writePage(write.pageIndex, start, source[start:end])
}

// clone returns a copy of the visible state in which everything is durable.
func (n *inode) clone() *inode {
	if n.children == nil {
		return &inode{current: n.current.clone(), durable: n.current.clone()}
	}
	result := newDirectoryInode()
	for name, child := range n.children {
		result.children[name] = child.clone()
	}
	result.durableChildren = maps.Clone(result.children)
	return result
}

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.children)) }

func (n *inode) getUsedBytes() int64 {
	total := disk.AlignUp(n.current.size)
	for _, child := range n.children {
		total += child.getUsedBytes()
	}
	return total
}
